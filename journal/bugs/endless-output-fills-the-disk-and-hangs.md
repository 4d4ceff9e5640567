# `endless-output-fills-the-disk-and-hangs`

**Found by** a model that tested memory and the cluster, and wrote none of the code. It ran `tessellate run -- yes | head -1`, which took all 52 GB of a disk and did not end in ten minutes.

**Showed.** The same, on a disk of 1 GB.

**Cause.** Held output asked for a checkpoint only once its disk was full. If the stores share that disk, the checkpoint has no room for its copies of that output, so nothing is ever released.

**Fix.** It asks once the uncommitted bytes take a sixteenth of the free room. The program is not held back meanwhile. So if no checkpoint can be taken, as while a child runs, or if the program writes many times faster than the stores do, the disk can still fill.

**Cost.** More checkpoints for a job that pipes that much, even with a long `--checkpoint-every`.

**Test.** `tests/bugs/cases/endless-output-fills-the-disk-and-hangs`.
