# `locks-show-in-later-calls`

**Found by** the model that mended [`lock-on-future-mappings-copies-nothing`](lock-on-future-mappings-copies-nothing.md), among its neighbours.

**Showed.** A locked, private mapping of a file still followed that file after `mprotect` had made it writable, or `mremap` had grown it. `msync` with `MS_INVALIDATE` did not give `EBUSY`.

**Cause.** No lock was remembered.

**Fix.** That of the bug above. A child inherits no lock, and a block of our allocator loses its own when it is freed.

**Cost.** None.

**Test.** `tests/bugs/cases/locks-show-in-later-calls`.
