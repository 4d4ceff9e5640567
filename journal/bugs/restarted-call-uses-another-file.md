# restarted-call-uses-another-file

**Showed.** After a checkpoint, the rest of a blocked write went into the file that `dup2` had put in its pipe's place.

**Cause.** The call was made again by its number.

**Fix.** When a transfer on a pipe or socket is cut short, the origin keeps the file in a hidden slot for that thread, which checkpoints hold. The call goes on with it, or says that it gives up. [So do waits for locks](restarted-lock-uses-another-file.md). `poll` and `sendfile` still go by number.

**Test.** `tests/bugs/cases/restarted-call-uses-another-file`.

**Cost.** A saved call has two more fields. A signal handler that ends a transfer costs one more call to the launcher.
