# `waiters-miss-a-semaphores-zero-during-fork`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** eight threads wait for a System V semaphore to be zero, and GETZCNT counts them all. A forked child then sets it to 0 and back to 1. On Linux all eight go on. Here none does. They have a time-out in this case, and would otherwise wait for ever. Few programs do this.

**Cause.** a fork stops the other threads, and a stopped thread's wait is withdrawn (crates/origin/src/process/mod.rs:239-241). It is made again only after the child has been played, when the zero has passed. A migration or a poke opens the same gap for a moment.

**Fix.** A wait for zero keeps its place, and its outcome, until its thread makes the call again, gives it up or ends. One that also changes a value is still withdrawn, since a signal may yet end it.

**Test.** `tests/bugs/cases/waiters-miss-a-semaphores-zero-during-fork`.
