# `adopt-unpins-threads`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** Four threads are each pinned to a CPU, and count in the slot that `sched_getcpu` names, with no lock. That is right natively, and under `tessellate run`. After `adopt` they are pinned no more, and two of them get the same number. Counts are lost, with status 0 and no warning.

**Cause.** crates/adopt/src/threads.rs:77 does not read a thread's affinity. The mends of pinned-threads-share-a-cpu-number and threads-pinned-to-one-core-run-at-once cover only a `sched_setaffinity` that is made in the job. Read, and confirmed with `sched_getaffinity`.

**Fix.** Each thread's mask is carried over, unless it looks like the one that the program was started with, which `run` ignores too.

**Cost.** A program that was started by `taskset` on one core cannot be told from one that pinned itself, so its threads go on taking turns.

**Test.** `tests/bugs/cases/adopt-unpins-threads`.
