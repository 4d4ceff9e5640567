# `mappings-lock-outlives-a-child-that-calls-exec`

**Found by** a model that tested the core and wrote none of it.

**Showed.** a forked worker locks and maps a file, and later calls `execve`. After `wait` has returned, its parent's `flock(LOCK_NB)` finds the file still locked by the dead child, with status 0. On Linux the lock went at `execve`. New with the locks that mappings keep.

**Cause.** `close_for_child` (origin/src/files/mod.rs:296) closes only Fd(0) and up at a separate child's `execve`. The hidden slots of FOR_MAPPINGS stay until `ProcessGone`, which comes after the child's memory is freed, and races with the command and its end. Read, and it fits the control.

**Fix.** Those are closed with the child's descriptors, before its parent can hear of the command.

**Cost.** None.

**Test.** `tests/bugs/cases/mappings-lock-outlives-a-child-that-calls-exec`.
