# `adopted-thread-cannot-set-its-own-cores`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A regression. A thread is confined to a core whose number is beyond the job's cores, and is adopted. It reads its mask and sets the same again, as programs do that save and restore it. That works natively and with 0.2.0. Now it gets EINVAL.

**Cause.** crates/adopt/src/affinity.rs:11 carries the host's core numbers over, but `sched_setaffinity` knows only the job's. Confirmed by the control.

**Fix.** A thread of an adopted program may set a mask that has none of the job's cores, and is then shown that mask. Renumbering was rejected, since the program may hold the old numbers.

**Test.** `tests/bugs/cases/adopted-thread-cannot-set-its-own-cores`.

**Cost.** Such a program gets no `EINVAL` for a core that its first machine lacked too.
