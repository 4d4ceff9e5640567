# `disk-that-fills-during-a-checkpoint-fails-it`

**Found by** CI, where [`full-disk-keeps-a-node-from-joining`](full-disk-keeps-a-node-from-joining.md) failed once.

**Showed.** Two disks of three were empty, and `tessellate checkpoint` failed with "its disk is full". A stop loses its work in the same way.

**Cause.** A checkpoint is laid out by the room that the stores show at its start. In that case the join's sweep frees 12 MB on the full disk, and a loop takes them again every 0.2 s.
If the loop comes between the listing and the save, the attempt fails, and nothing tried again. The case held in 24 runs of 24 here. With the loop at 0.4 s it failed in 2 of 10, as it had in CI.

**Fix.** After "its disk is full", the attempt is made once more, and every store on that disk counts as having no room. That is only done if two other machines are left.
A plain second attempt would not do: the first one's sweep frees room again, and the race repeats. The older case is unchanged. With the loop at 0.4 s it then held in 56 runs of 56.

**Cost.** A checkpoint that fits nowhere is tried twice.

**Test.** `tests/bugs/cases/disk-that-fills-during-a-checkpoint-fails-it` holds the checkpoint in that very moment, by stopping a worker.
