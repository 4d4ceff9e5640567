# `adoption-copies-a-small-shared-mapping`

**Found by** a model that tested the operator's tools and wrote none of them.

**Showed.** a program that waits on a semaphore in a mapped file of 4 KiB is adopted without a word. Another process then posts it. The program should wake. The job halts, `resume` refuses it, and the original is gone.

**Cause.** origin/src/files/adopted.rs:49 makes every adopted mapping a copied one (`was_copied: true`, and no direct files). Only read.

**Fix.** An adopted shared mapping begins as direct if `mmap` would have made it so.

**Cost.** Its first 1,024 accesses are slow, as under `run`.

**Test.** `tests/bugs/cases/adoption-copies-a-small-shared-mapping`.
