# `adopt-unpins-threads`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** Four threads are each pinned to a CPU, and count in the slot that `sched_getcpu` names, with no lock. That is right natively, and under `tessellate run`. After `adopt` they are pinned no more, and two of them get the same number. Counts are lost, with status 0 and no warning.

**Cause.** crates/adopt/src/threads.rs:77 does not read a thread's affinity. The mends of pinned-threads-share-a-cpu-number and threads-pinned-to-one-core-run-at-once cover only a `sched_setaffinity` that is made in the job. Read, and confirmed with `sched_getaffinity`.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/adopt-unpins-threads`.
