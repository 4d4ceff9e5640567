# `wake-after-a-fork-finds-no-sleepers`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** Four threads have slept on a futex for a second. The main thread forks, and then wakes four, without changing the word. Natively all wake. Here the call counts fewer, and the others sleep for ever. Few programs wake without a change.

**Cause.** A fork stops the other threads and withdraws their waits, which are made again only later. It is the gap of waiters-miss-a-semaphores-zero-during-fork (crates/origin/src/process/mod.rs:239), for futexes. Only read; the control fits.

**Fix.** A thread in `FUTEX_WAIT` sits out a freeze in its queue. A checkpoint or a move still makes the wait again, since the thread's image cannot hold a place in a queue.

**Test.** `tests/bugs/cases/wake-after-a-fork-finds-no-sleepers`.
