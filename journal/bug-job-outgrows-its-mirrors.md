# A job outgrew its mirrors

**Showed.** Where a node's disk was too small for its memory, the job got a warning at the start. Its heap then filled the first nodes, and no checkpoint committed, though the other disks were empty.
A job that had been refused for full disks ran if the command was repeated.

**Cause.** Nothing tied a node's memory to the room for its checkpoints, unless `--memory-per-node` was given. The refusal looked only at the first epoch.

**Fix.** Each node is held to the memory whose checkpoints fit, at their largest. So the heap spreads over more nodes, and its copies over more disks. The launcher says so at the start, with the total and the remedies.
It keeps that total when nodes or disks are lost. A job without a checkpoint that cannot be held so is refused, in any epoch.

To refuse every job whose nodes have more memory than disk would turn away small jobs on most clusters. A checkpoint that is already too large for the limit goes on without one, with the old warning:
a requeue onto smaller disks must not end the job.

**Test.** `tests/bugs/cases/job-outgrows-its-mirrors`.

**Cost.** On such nodes the program has five sixteenths of the disks' room for memory, so it may evict sooner and run slower. A heap that is larger [halts](bug-job-runs-on-beyond-its-mirrors.md).
