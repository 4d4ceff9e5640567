# `spoiling-drive-counts-for-a-new-checkpoint`

**Found by** the promise check, once its drives could spoil what they are given.

**Showed.** A drive began to flip a bit in each large write. Two checkpoints were confirmed with copies on it, and 35 s later nobody had noticed. The machine with the other copy was then lost, and the checkpoint with it.

**Cause.** Only scrubbing read a new segment back. It goes oldest first and rests for up to a minute, so a large store is hours behind.

**Fix.** A store reads the first 4 MiB of each new segment back, past the cache and against their checksums, before it counts as a copy. If that fails the disk is left out, and the checkpoint is made again without it. Having the scrubber take new segments first was weighed: it would leave the seconds until the next inspection. A disk that spoils only one write in many is still left to scrubbing.

**Cost.** One read of up to 4 MiB for each copy of each segment, before its commit.

**Test.** `tests/bugs/cases/spoiling-drive-counts-for-a-new-checkpoint`.
