# `use-of-map-failed-under-a-lock-panics-the-worker`

**Found by** a model that wrote none of the code, testing visits and the interpreter.

**Showed.** threads share a mutex whose section cannot visit, so they go to node 0 in person. There one reads through the pointer -1, as a program does that has not checked mmap(). It should get SIGSEGV, which this program handles. Node 0 panics instead: "attempt to add with overflow". The job starts again, panics again, and halts with 125.

**Cause.** crates/policy/src/visits/needs.rs:112 computes `addr.0 + 1`. `Stay::watch` (crates/worker/src/visits/stay.rs:161) gives it the address of every fault, also of one that was refused. Confirmed by the backtrace.

**Fix.** The sum saturates, as the others there do.

**Test.** `tests/bugs/cases/use-of-map-failed-under-a-lock-panics-the-worker`.
