# Unmapped addresses kept memory for good

**Showed.** A program that mapped one page at a time, at random hints, made its worker grow by 4 KiB each time.

**Cause.** A first touch wins a whole extent, and `munmap` discarded only the pages that were mapped, so the extent's records stayed. And
pages were dropped a run at a time, which frees no page table.

**Fix.** An unmapping takes in the vacant rest of its first and last extents. A thread of the worker drops, in one call, each block of 2 MiB
that has neither rights nor pages left.

**Test.** `tests/bugs/cases/unmapped-addresses-leak`. It needs Linux 6.14: an older kernel frees no page table in this way, and there only
the records are given back.
