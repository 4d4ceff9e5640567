# `segment-that-ends-with-a-child-is-never-freed`

**Found by** a model that tested the core and wrote none of it.

**Showed.** for each task the program fills a segment of 8 MiB, marks it for removal, forks a worker and detaches. The segment goes with the worker. Linux never holds over 8 MiB. Here none is ever freed, and the job halts, out of memory, with 48 MiB.

**Cause.** only the process whose own `shmdt` or IPC_RMID ends a segment unmaps it (linux/src/memory/segments.rs `change`). If it ends by a child's exit, `execve`, `shmdt` or IPC_RMID, the job's mapping stays for good. Read, and it fits the control.

**Fix.** While the program has a segment detached, its mapping counts as abandoned, and is kept only by the segment. A child leaves its segments before it unmaps what is abandoned, and `shmget` unmaps that too.

**Cost.** Three more calls to the origin in each `shmget` that makes a segment.

**Test.** `tests/bugs/cases/segment-that-ends-with-a-child-is-never-freed`.
