# `lookout-hangs-a-wrapper-that-waits-for-descendants`

**Found by** a model that tested the four rules, and wrote none of them.

**Showed.** `strace -f tessellate run` never returned in a Slurm script.

**Cause.** It waited for the lookout's `srun`, which waits for the script.

**Fix.** A traced run posts no lookout. A subreaper that waits for all its descendants would still wait; we know of none in use.

**Test.** `tests/bugs/cases/lookout-hangs-a-wrapper-that-waits-for-descendants`.
