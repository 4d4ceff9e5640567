# `lock-on-future-mappings-copies-nothing`

**Found by** the model that mended [`populated-private-mapping-is-no-copy`](populated-private-mapping-is-no-copy.md), from its finder's hint.

**Showed.** The same, where the program has called `mlockall(MCL_FUTURE)` before it maps the file.

**Cause.** No lock is remembered. So it is too with `mprotect` or `mremap` of a locked mapping, and `MADV_DONTNEED` does not fail there.

**Fix.** Each mapping has `Marks`, which checkpoints hold, and the origin keeps each process's `MemoryTerms`. Every node is told once some process has any, so that an ordinary `mmap` still asks nobody.
A locked mapping is copied when it is made, grown or made writable.

**Cost.** After `mlockall(MCL_FUTURE)`, each `mmap` takes a round trip to the origin. A child that is still being played marks nothing, since the mappings are its parent's.

**Test.** `tests/bugs/cases/lock-on-future-mappings-copies-nothing`.
