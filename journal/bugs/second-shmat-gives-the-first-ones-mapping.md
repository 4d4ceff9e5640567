# `second-shmat-gives-the-first-ones-mapping`

**Found by** a model that tested the core and wrote none of it.

**Showed.** a program detaches a segment by `munmap`, maps something else, and calls `shmat` again. Linux gives the segment's data. Here the data is gone, and `shmat` returns the address of the other mapping, with status 0. After `mprotect(PROT_READ)` and `shmdt`, a new `shmat` is still read-only: SIGSEGV.

**Cause.** `shmat` (linux/src/memory/segments.rs:70) returns the old address and never looks at what is there. Only a keyed segment is kept from `munmap` (tasks/src/segments.rs `kept`). Read, and it fits the control.

**Fix.** A segment that the program may attach again outlives `munmap`, which counts as a detachment. The first attachment gives it its rights back. `shmat` looks at what is there, and halts the job if the segment has been moved or replaced, or a forked child has unmapped it.

**Cost.** That halt, and a round trip more for `shmat`. A second attachment is refused while the first has lost rights. A segment that is unmapped keeps its addresses until it is removed.

**Test.** `tests/bugs/cases/second-shmat-gives-the-first-ones-mapping`.
