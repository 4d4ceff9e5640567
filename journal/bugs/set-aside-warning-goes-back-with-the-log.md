# The warning of lines set aside went back with the log

**Showed.** In `pipeline.sh >log 2>&1`, a rollback set another step's line aside, and the log did not say so.

**Cause.** The warning was written to the log just before that was cut.

**Fix.** If the file is our own standard error, the warning is given once the restore is over.

**Test.** `tests/bugs/cases/set-aside-warning-goes-back-with-the-log`.
