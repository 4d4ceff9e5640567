# The allocator ran out of addresses with 3 GiB in use

**Showed.** `malloc` returned null once the separate peaks of 1,024 threads added up to 4 TiB.

**Cause.** Each of the 65,536 further segments belonged for ever to the heap that first claimed it.

**Fix.** A segment whose pages have all been discarded goes to a pool that all heaps share. If none is left even so, a large block becomes a
mapping of its own.

**Test.** `tests/bugs/cases/allocator-runs-out-of-addresses`.
