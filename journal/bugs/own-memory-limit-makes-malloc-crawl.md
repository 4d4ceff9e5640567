# `own-memory-limit-makes-malloc-crawl`

**Found by** a model that tested the fixes for 0.3.0 and wrote none of them.

**Showed.** a program sets RLIMIT_AS to 250 GB as a safeguard, and never uses more than a few MiB. Its threads take and free a buffer of 1 MiB. That takes 60 ms without the limit, or with the earlier build. It now takes 12 s on loopback, and all threads queue at the origin.

**Cause.** crates/allocator/src/report.rs, `publish`, sets `quiet_until` to 0 whenever the process has a limit. So each malloc of 512 KiB or more after a free calls `note_heap_growth` (crates/linux/src/memory/limits.rs), which asks the origin twice, though the heap is no larger than before. Only read.

**Fix.** A heap tells only of a new peak, with a limit as without. Each full count lowers the peaks to what the heaps then hold, so no growth past the limit goes unseen.

**Cost.** None.

**Test.** `tests/bugs/cases/own-memory-limit-makes-malloc-crawl`.
