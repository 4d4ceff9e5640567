# The warning of lines set aside left an appended log with them

**Showed.** `pipeline.sh >>log 2>&1`. A rollback moves another step's line out of the log, and with it the warning that says where it is.

**Cause.** `spare_others_bytes` puts the warning off only for a file that is not appended to. b3363f6 does the same.

**Fix.** It is put off for any file that is our standard error.

**Test.** `tests/bugs/cases/set-aside-warning-leaves-an-appended-log`.
