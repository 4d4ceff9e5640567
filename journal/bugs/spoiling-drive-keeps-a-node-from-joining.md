# `spoiling-drive-keeps-a-node-from-joining`

**Found by** the promise check, when it was repeated after [`spoiling-drive-counts-for-a-new-checkpoint`](spoiling-drive-counts-for-a-new-checkpoint.md) was fixed.

**Showed.** One drive of three spoiled what it was given, and another node was lost. It came back, but each `join` failed, and the job ran on with no new checkpoint.

**Cause.** A node joins at a checkpoint. The bad drive is one of the last two, so it cannot be left out, and each attempt fails when its copy is read back. Before that fix, the checkpoint would have been confirmed with a spoiled copy, which is worse.

**Open.** No fix has been built. The newcomer's store could be borrowed first, as it is beside a full disk, and the bad one then left out.

**Test.** `tests/bugs/cases/spoiling-drive-keeps-a-node-from-joining`.
