# `many-locked-files-halt-a-recovery`

**Found by** a review of [a neighbouring fix](many-locked-files-stop-checkpoints.md).

**Showed.** A program has 600 files locked, with `ulimit -n 1024`. A recovery runs out of descriptors.

**Cause.** A rollback opens each file several times, and can close none of those without releasing its lock.

**Fix.** Locks are kept through a recovery only while eight descriptors are left for each file. The rest are treated as those of a lost launcher: the job halts if others have changed such a file, and they are taken again once it is back.

**Cost.** Those locks have a gap. It takes a program that has locked over a ninth of the descriptors that it may have.

**Test.** `tests/bugs/cases/many-locked-files-halt-a-recovery`.
