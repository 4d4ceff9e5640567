# `childrens-time-counts-against-the-parents-limit`

**Found by** a model that tested the core and wrote none of it.

**Showed.** a program lowers its `RLIMIT_CPU` to 1 s, and only waits for 100 forked children, which compute for 20 ms each. On Linux it does all parts. Here it gets SIGXCPU, and gives up with status 0. With a hard limit it is killed. Its `clock()`, `getrusage(RUSAGE_SELF)` and CPU timers count the children too, and `RUSAGE_CHILDREN` lacks that time.

**Cause.** crates/worker/src/usage.rs, `usage`: `threads.cpu_time()` sums all threads of the node, with the time in which one plays a child (up to 0.3 s or so of each). 0.3.0 enforces the limit by that clock. Only read.

**Fix.** A thread's clock for the program stands still from a `fork` until it has stopped playing the child, and the threads of a separate child do not count at all. That time goes to the child, and so to its parent's `RUSAGE_CHILDREN`.

**Cost.** A child of `vfork` still counts as its parent until its `execve`, and `/proc/self/stat` still counts all threads.

**Test.** `tests/bugs/cases/childrens-time-counts-against-the-parents-limit`.
