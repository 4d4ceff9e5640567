# `threads-pass-the-memory-limit-together`

**Found by** a model that tested the core and wrote none of it.

**Showed.** under its own limit of 1 GiB, eight threads leave a barrier and each maps 600 MiB. Linux grants exactly one. Here several hold theirs at once, in silence, with status 0.

**Cause.** `check` (linux/src/memory/limits.rs:59) counts the mappings, and the caller maps later, with nothing held between. So each thread counts without the others' requests. `SetHeadroom` can also write an old count over a newer one. Read, and it fits the control.

**Tried.** Each call counted and mapped in one turn, but [1,024 threads under a limit of 240 GB took 62 s in place of 0.7](threads-crawl-under-a-memory-limit.md). A turn only for the recount would miss what others have spent and not yet mapped. To reserve those bytes would count a mapping twice for a moment, and refuse what Linux grants.

**Fix.** The origin sums what it has granted, and what has been mapped since. So it knows by how much a count may be wrong, and takes its verdict only if that could not change it. Otherwise the thread counts again. Nobody takes turns.
A thread stops for a checkpoint only between calls, so the sums need not be saved. [The first form of this had three faults](near-the-memory-limit-a-mapping-is-refused-or-hangs.md).

**Cost.** One more round trip for each mapping under a limit.

**Test.** `tests/bugs/cases/threads-pass-the-memory-limit-together`.
