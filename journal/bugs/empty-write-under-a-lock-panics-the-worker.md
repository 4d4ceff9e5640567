# `empty-write-under-a-lock-panics-the-worker`

**Found by** a test of locks and sharing.

**Showed.** threads count in their own records of one array, and write each task's hits under a mutex. Most tasks have none, so that is write(fd, text, 0), to standard error or to a plain file. With default options the worker of node 0 panics within a second or so: "range start index 1 out of range for slice of length 0". The job goes back, panics again, and halts with 125, so it can never finish. b4c7a0cb finishes it.

**Cause.** confirmed by the backtrace. crates/visit/src/rehearsal.rs `Scratch::write` notes an empty span as a need. crates/worker/src/faults/bare.rs `fetch_all` rounds that out to its page. If the page is split, and the address is a multiple of 8, `fetch` finds no parts, and line 75 takes `needs[1..]` of an empty list.

**Fix.** A rehearsal notes no empty need, whether of a `write` or of one element of a `writev`. `fetch_all` leaves empty spans out, whoever gives them, and
neither it nor a stripe's fetch assumes a first need. [The other guesses](../memory/guesses.md) were read for the same mistake.

**Cost.** None.

**Test.** `tests/bugs/cases/empty-write-under-a-lock-panics-the-worker`, and `an_empty_write_needs_nothing` in `crates/visit/tests/rehearsals.rs`.
