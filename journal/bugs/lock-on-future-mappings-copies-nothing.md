# `lock-on-future-mappings-copies-nothing`

**Found by** the model that mended [`populated-private-mapping-is-no-copy`](populated-private-mapping-is-no-copy.md), from its finder's hint.

**Showed.** The same, where the program has called `mlockall(MCL_FUTURE)` before it maps the file.

**Cause.** No lock is remembered. So it is too with `mprotect` or `mremap` of a locked mapping, and `MADV_DONTNEED` does not fail there.

**Open.** No fix has been tried. Locks would have to be kept with the regions and the process, and in checkpoints.

**Test.** `tests/bugs/cases/lock-on-future-mappings-copies-nothing`.
