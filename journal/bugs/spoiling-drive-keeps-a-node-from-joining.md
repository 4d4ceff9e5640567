# `spoiling-drive-keeps-a-node-from-joining`

**Found by** the promise check, when it was repeated after [`spoiling-drive-counts-for-a-new-checkpoint`](spoiling-drive-counts-for-a-new-checkpoint.md) was fixed.

**Showed.** One drive of three spoiled what it was given, and another node was lost. It came back, but each `join` failed, and the job ran on with no new checkpoint.

**Cause.** A node joins at a checkpoint. The bad drive is one of the last two, so it cannot be left out, and each attempt fails when its copy is read back. Before that fix, the checkpoint would have been confirmed with a spoiled copy, which is worse.

**Fix.** If a disk has failed and had to be kept, the newcomer's store is borrowed, as it is beside a full disk. The bad one can then be left out, and the attempt is made again.

**Cost.** None.

**Test.** `tests/bugs/cases/spoiling-drive-keeps-a-node-from-joining`.
