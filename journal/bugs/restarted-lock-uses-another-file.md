# restarted-lock-uses-another-file

**Showed.** A thread waited for a lock, and another put a second file under that descriptor. After a checkpoint the call locked the second file.

**Cause.** Only reads and writes kept their file when they were interrupted.

**Fix.** Waits for locks keep theirs in the same way. `F_SETLKW` fails with `EBADF` if its descriptor has been replaced, as it does on Linux, though there only once the lock is free.

**Test.** `tests/bugs/cases/restarted-lock-uses-another-file`.
