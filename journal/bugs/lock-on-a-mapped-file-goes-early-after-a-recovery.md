# `lock-on-a-mapped-file-goes-early-after-a-recovery`

**Found by** a model that tested the fixes for 0.3.0 and wrote none of them.

**Showed.** a program maps a file. After a recovery it locks that descriptor and closes it. The lock goes, though without the fault it stays, as on Linux.

**Cause.** `Table::mapped` in crates/origin/src/files/table.rs is not in a checkpoint, so `keep_if_locked_and_mapped` finds no mapping. Only read.

**Open.** No fix has been built. `Table::mapped` would have to be in checkpoints, as a list of descriptions. It is a part of [`close-drops-a-lock-that-a-mapping-holds`](close-drops-a-lock-that-a-mapping-holds.md) that is left, and no regression.

**Test.** `tests/bugs/cases/lock-on-a-mapped-file-goes-early-after-a-recovery`.
