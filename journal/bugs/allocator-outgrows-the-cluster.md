# `allocator-outgrows-the-cluster`

**Found by** a check of a record against the promises.

**Showed.** 200 threads fill bins with 40 MiB of blocks, and others free them, round after round. glibc's heap stays at 50 MiB. Ours passed 340, and the job halted for want of memory on a node of 256.

**Cause.** Each heap could leave 1 MiB in its outbox, 2 in its inbox and 2 in gaps, in each tier, however many heaps there were and however small the machine was. It took many rounds to fill all of that, so it looked like a leak.

**Fix.** Those figures are now multiples of one *slack*, which is a 64th of the job's memory divided by the number of heaps, from 32 KiB to 1 MiB. A small node's relay is held to a 32nd of that node.
Natively, with the machine shown as 512 MiB, the MiB after so many rounds were:

| Blocks | Allocator | 1 | 4 | 16 | 64 | 128 | 256 |
|---|---|--:|--:|--:|--:|--:|--:|
| 256 bytes | glibc | 45 | 45 | 45 | 45 | 45 | |
| | Before | 55 | 105 | 138 | 160 | 160 | |
| | Now | 54 | 79 | 79 | 80 | 80 | 81 |
| 16 bytes to 8 KiB | glibc | 42 | 47 | 49 | 50 | 50 | |
| | Before | 65 | 140 | 239 | 266 | 343 | |
| | Now | 65 | 96 | 115 | 130 | 131 | 129 |

**Cost.** A job with under 64 MiB for each thread sends blocks back in smaller batches, and so misses more. With more than that, as with 1,024 threads and 240 GB, nothing changes.

**Test.** `tests/bugs/cases/allocator-outgrows-the-cluster`.
