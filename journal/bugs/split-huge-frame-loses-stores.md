# Stores were lost when the kernel split a huge frame

**Showed.** On Linux 6.12 to 6.17.3, stores to a table of zeroes that had been write-protected were seen neither by other nodes nor by the next
checkpoint. The status was 0.

**Cause.** Those kernels replace a split frame's pages of zeroes with the shared zero page, and drop their write-protection. We trusted huge frames by
version number, from 6.3.

**Fix.** Each worker tries it at its start: it write-protects a huge frame of zeroes, has it split, and stores. If the store passes, the window gets
`MADV_NOHUGEPAGE`. If no frame can be had for the trial, only 6.18 and later are trusted. `--no-huge-pages` now gives that advice too.

**Test.** `tests/bugs/cases/split-huge-frame-loses-stores`, which boots an affected kernel.

**Cost.** A node with such a kernel has no huge frames.
