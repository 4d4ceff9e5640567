# A rollback left two FIFOs joined

**Showed.** `scripts/campaign-faults --seed 468103 --trials 12`, trial 8: a tree listed differently after a rollback. The program had remade it since the cut,
and 304 names were left on one FIFO. The status was 0.

**Cause.** A restore kept any FIFO, or symbolic link with the right target, that it found at a name, even if an earlier name had kept that same inode.

**Fix.** Such a name is made anew.

**Test.** `tests/bugs/cases/rollback-keeps-a-later-link-of-a-fifo`.
