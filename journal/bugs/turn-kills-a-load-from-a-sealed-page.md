# `turn-kills-a-load-from-a-sealed-page`

**Found by** a test of locks and sharing.

**Showed.** threads count in bins, and load each lock before they try it. One thread closes a page of bins, waits until nobody can store there, and makes it read-only with mprotect. With default options a thread then gets SIGSEGV at a plain load from that readable page, within a second or two. Natively, with `--bins never`, and under b4c7a0cb, it never does. Without a handler the job dies with 139.

**Cause.** read, and confirmed by `--bins never`. crates/worker/src/turns.rs `Taker::lock_at` takes any miss just before a `lock cmpxchg` for a lock, and checks the mapping only then. The thread waits for its node's turn, for 50 ms to seconds. `Taker::take` then calls `take_pages(faults, lock, Access::Write, ..)`, whose `region_allowing(word, Write)` (faults/set.rs) is refused. That refusal is of a store which was only guessed, but guest/mod.rs `on_trap` gives it to the program as the exception of its load.

**Fix.** `take_pages` and `Taker::take` can no longer return a refusal: their only error is an interruption. After its wait a turn looks at the mapping again, and
unless that is still plain memory the fault goes on to the other ways, which judge the program's own access. So a page that has become a file's is not taken for writing either.
[The other guesses](../memory/guesses.md) were read for the same mistake.

**Cost.** None.

**Test.** `tests/bugs/cases/turn-kills-a-load-from-a-sealed-page`.
