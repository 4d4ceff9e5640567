# `childs-time-before-exec-is-lost`

**Found by** a model that tested the core and wrote none of it.

**Showed.** A forked child computes for a second and then calls `execve`. Linux reports 1,000 ms to its parent. Here it is about 15 ms.

**Cause.** The end of a started program reports only the real process's time (origin/src/process/placeholder/mod.rs, `watch`). `PlayedFor` and `ProcessGone` count only for a child that ends without `execve`. Since played time is no longer the parent's, that is now nobody's. Only read.

**Fix.** `execve` tells the origin what the child has used, and that is added to what the kernel reports of the command. So is the time of the children that it has waited for, less what its placeholder has reaped, which the kernel reports itself. A thread keeps a count for each level of child that it plays.

**Cost.** A child that has waited for children reads one file of `/proc` at `execve`, whose ticks may add 20 ms. The new program's own `clock` still lacks the earlier time, since no call sets a process's CPU clock.

**Test.** `tests/bugs/cases/childs-time-before-exec-is-lost`.
