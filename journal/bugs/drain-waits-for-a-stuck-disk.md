# `drain` held every thread behind a stuck disk

**Showed.** A disk stuck while the checkpoint of a `drain` or `join` was written, and all threads stood still for as long as it did.

**Cause.** They are held until the save ends, and only a running thread's store had a time-out on the disk.

**Fix.** Such a save is watched, on each node and in the launcher (`launcher/src/epoch/rounds/hold.rs`). After 4 s without progress the
threads go on. If the disk was only slow, the checkpoint is committed and the order is tried again, with four times the patience. After 30 s
more without progress the command fails.

**Test.** `tests/bugs/cases/drain-waits-for-a-stuck-disk`.

**Cost.** One new message to the launcher. Where a sync takes over 4 s, a `drain` takes two checkpoints or more.
