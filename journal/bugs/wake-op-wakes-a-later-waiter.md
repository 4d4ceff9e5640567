# `wake-op-wakes-a-later-waiter`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** a thread sleeps on a word. One on another node calls FUTEX_WAKE_OP, to wake one sleeper and free a lock. A third, beside the waker, sees the lock free, and only then waits on that word. On Linux the first is woken. Here the third often is, and the first sleeps on until its time-out. A copy of old glibc's own layout, with both words side by side, did not hit the race in 170,000 rounds.

**Cause.** crates/linux/src/process/futex.rs:136-137 changes the lock and wakes in two steps. A waiter can queue between them, and crates/pager/src/notes/advice.rs:62 prefers one on the waker's node to an older one. By reading; the control bears it out.

**Fix.** The call owns both pages, as a requeue does, and changes the word and wakes under their shards' locks.

**Test.** `tests/bugs/cases/wake-op-wakes-a-later-waiter`.

**Cost.** It brings both pages whole to its node, so `pthread_cond_signal` of glibc before 2.25 joins a split page.
