# `inheriting-mutex-is-not-handed-to-its-waiter`

**Found by** a model that wrote none of the code, testing threads and locks.

**Showed.** one thread holds the mutex for 20 ms, unlocks it and locks it again. Another waits for it, for 1 s at most. On Linux it gets it at the next unlock, every time. Here it is passed over fifty times in a row, and gets ETIMEDOUT. It takes one node and no option.

**Cause.** crates/linux/src/process/inheritance.rs:66-69 frees the word, and only wakes a waiter. The old owner has locked it again before that runs. By reading.

**Open.** An unlock that left only `FUTEX_WAITERS` in the word, until the woken waiter took it, made this case hold. It was taken out: with musl, the guest `mutex_inheriting` then got `EOWNERDEAD`. The word needs the waiter's id, as on Linux.

**Test.** `tests/bugs/cases/inheriting-mutex-is-not-handed-to-its-waiter`.
