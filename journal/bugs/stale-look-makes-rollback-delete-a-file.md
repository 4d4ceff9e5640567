# One failed look made a rollback delete a file

**Showed.** A resume was run once for each of its calls to `openat2`, with that one failing. Twice it deleted a file of the user's, of which one was the only copy.

**Cause.** An error counted as "the name leads elsewhere", so the name was cleared to make way for the file that it led to.

**Fix.** Such an error fails the restore, which can be run again. So does one in looking for a directory, for the spare log, or for the mark of a finished job.

**Test.** `tests/bugs/cases/stale-look-makes-rollback-delete-a-file`.
