# A restore used another user's directory

**Showed.** A private directory in `/tmp` had gone, and a stranger had made one of that name. The restore put the job's files there.

**Cause.** Any directory of the right name was accepted.

**Fix.** A checkpoint holds which directories are the user's, among and above the job's names. If one has passed to another user, the job halts before it
writes there: the name cannot be had.

**Test.** `tests/bugs/cases/restore-uses-another-users-directory`.
