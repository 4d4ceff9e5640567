# `lock-on-a-mapped-file-goes-early-after-a-recovery`

**Found by** a model that tested the fixes for 0.3.0 and wrote none of them.

**Showed.** a program maps a file. After a recovery it locks that descriptor and closes it. The lock goes, though without the fault it stays, as on Linux.

**Cause.** No checkpoint had which descriptions a process had mapped.

**Fix.** Checkpoints hold [each mapping's description](first-unmapping-drops-a-mappings-lock.md).

**Cost.** A new field in format 6. An older job's mappings have none, and behave as they did.

**Test.** `tests/bugs/cases/lock-on-a-mapped-file-goes-early-after-a-recovery`.
