# `ended-childs-shared-memory-is-never-freed`

**Found by** a model that tested the core and wrote none of it.

**Showed.** a pool keeps two forked workers at a time, and each maps 8 MiB of MAP_SHARED scratch of its own, as Python's `mmap.mmap(-1, n)` does. Linux never holds over 16 MiB. Here no ended worker's scratch is ever freed, and the job halts, out of memory, with 48 MiB.

**Cause.** a child's new shared mapping is made in the job's own address space (worker/src/guest/child/shared.rs:272) and noted as abandoned. `snapshot_of_job` (child/mod.rs:142) gives each later child every region there, abandoned ones too. So each worker "shares" all earlier scratch, and hands it on to the next. Read, and it fits the control.

**Fix.** A child's snapshot leaves out what the job has only for another's sake. Segments have a mark of their own, since a child inherits the right to attach one that is detached.

**Cost.** None.

**Test.** `tests/bugs/cases/ended-childs-shared-memory-is-never-freed`.
