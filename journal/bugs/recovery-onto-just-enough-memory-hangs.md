# A recovery onto just enough memory hung

**Found by** a model that wrote none of the code, putting the main job's path under stress.

**Showed.** A checkpoint of 315 MiB was loaded onto the 320 MiB that a killed node had left. The job stayed `recovering` for 938 s, though the lost node could have come back.

**Cause.** The launcher loaded whatever was no larger than the sum of the budgets, but no node fills its last MiB with another's pages. The evictor then took its 500 rounds, and during a load each look at a page was a signal and a system call.

**Fix.** If pages must change hands, the launcher counts only the room that nodes will give them, so such a job waits for the lost node at once. For the evictor, see [a full cluster](../memory/a-full-cluster.md).

**Test.** `tests/bugs/cases/recovery-onto-just-enough-memory-hangs`.
