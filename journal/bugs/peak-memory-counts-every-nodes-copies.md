# A program's memory counted every node's copies

**Showed.** A program with 12 GB was told that its peak was 310 GiB. In the case, a table of 48 MiB that four nodes read gave a `VmRSS` of 196 MiB.

**Cause.** `getrusage`, `/proc` and `sysinfo` summed the nodes' frames, and the peak was the sum of the nodes' own peaks.

**Fix.** A page counts at its owner, and the peak is that of the sum: see [what a program is told of its memory](../memory/footprint.md).

**Test.** `tests/bugs/cases/peak-memory-counts-every-nodes-copies`.
