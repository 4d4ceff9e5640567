# `played-child-has-locks-that-linux-drops`

**Found by** a model that tested the core and wrote none of it.

**Showed.** just after `fork`, a child maps a page under `mlockall(MCL_FUTURE)` and calls `munlockall`. MADV_DONTNEED then fails, and the old bytes stay. Its `msync(MS_INVALIDATE)` of a page that only its parent has locked gives EBUSY. On Linux both succeed. New since locks are remembered.

**Cause.** `change` (linux/src/memory/locks.rs:76) changes no mark while a child is played, but `mmap` sets one, and `msync` reads the parent's. Read, and it fits the control.

**Fix.** A child gets its own copy before `mlockall(MCL_FUTURE)`, `MAP_LOCKED` or `MS_INVALIDATE`. So one that is played neither sets a lock nor sees one.

**Cost.** That copy, even if `execve` follows.

**Test.** `tests/bugs/cases/played-child-has-locks-that-linux-drops`.
