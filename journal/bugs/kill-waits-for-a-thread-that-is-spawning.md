# `kill-waits-for-a-thread-that-is-spawning`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** the main thread is in `posix_spawn`, whose child opens a FIFO. The thread that is to feed that FIFO first calls `kill(getpid(), SIGUSR1)`, which has a handler. On Linux the program ends at once. Here that call never returns, and the job hangs. So does `sched_setaffinity` on the main thread. Few programs do this.

**Cause.** `kill` waits until the main thread has looked at the signal (crates/linux/src/signal/send.rs:87-90). That thread is playing the child, and does not look. crates/tasks/src/signals.rs:293 allows for this if the target is a thread, but line 290 does not if it is the process. Nor does `knows_affinity` in crates/tasks/src/affinity.rs:26. By reading.

**Fix.** Neither call waits for a thread that is playing a child. A signal that such a thread blocks is opened to the others at once.

**Test.** `tests/bugs/cases/kill-waits-for-a-thread-that-is-spawning`.
