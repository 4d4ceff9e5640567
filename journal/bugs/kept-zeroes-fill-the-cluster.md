# `kept-zeroes-fill-the-cluster`

**Found by** a stress of two nodes of 12 MiB, 85 to 95% full, with a checked program that mixes `malloc`, `free`, `mmap`, `munmap` and false sharing.
With split pages, visits, migrations or a slow link, and a checkpoint every 3 s, all 44 runs were right. With `--lines random`, all 14 halted.

**Showed.** A sparse table of 16 MiB halted with "out of memory" on a cluster of 24 MiB.

**Cause.** Once a few pages of an extent are asked for, their keeper fills the untouched ones too. Kept pages are outside the window, and the search for zeroes passed over them.

**Fix.** On a node that is brimful or desperate, the search has the keeper close the pages that are all zeroes, and drops them at its second visit. Closing is the step that a futex wait already causes.

**Test.** `tests/bugs/cases/kept-zeroes-fill-the-cluster`.
