# A standby took its log for the output

**Showed.** After a takeover by `resume --standby >standby.log`, the output was in that log and the real file was short, with status 0.

**Cause.** Any empty file was taken for the place where the user wants the output.

**Fix.** A standby takes no other file in the place of the job's, if it has that file's directory.

**Test.** `tests/bugs/cases/standby-takes-its-log-for-the-output`.

**Cost.** A standby can no longer move the output.
