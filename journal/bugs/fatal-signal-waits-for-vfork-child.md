# fatal-signal-waits-for-vfork-child

**Showed.** A program's only thread was in `vfork`, whose child was blocked. Its alarm went off, and the job never ended.

**Cause.** A signal was found to be fatal only when a thread took it, and the only thread was playing the child.

**Fix.** The origin is told the thread's mask at the fork, and acts for it on a signal that kills. If the mask blocks that, the other threads are offered it.

**Test.** `tests/bugs/cases/fatal-signal-waits-for-vfork-child`.
