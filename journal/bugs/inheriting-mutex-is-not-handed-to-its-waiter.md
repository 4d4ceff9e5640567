# `inheriting-mutex-is-not-handed-to-its-waiter`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** one thread holds the mutex for 20 ms, unlocks it and locks it again. Another waits for it, for 1 s at most. On Linux it gets it at the next unlock, every time. Here it is passed over fifty times in a row, and gets ETIMEDOUT. It takes one node and no option.

**Cause.** crates/linux/src/process/inheritance.rs:66-69 frees the word, and only wakes a waiter. The old owner has locked it again before that runs. By reading.

**Fix.** An unlock leaves an id in the word that no thread has, and only a thread that has been woken takes the lock from that. To leave only `FUTEX_WAITERS` was tried first, but musl takes that for a dead owner.

**Test.** `tests/bugs/cases/inheriting-mutex-is-not-handed-to-its-waiter`.
