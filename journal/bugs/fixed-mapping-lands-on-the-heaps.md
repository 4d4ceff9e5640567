# A fixed mapping landed on the allocator's heaps

**Showed.** A program mapped a table at 10 TiB with `MAP_FIXED`. `malloc` later gave out the same memory, and the answer was wrong, with status 0.

**Cause.** Our allocator reserves 8 TiB that natively are free, and never learns that some have been replaced.

**Fix.** To map over those addresses, or to unmap them, halts the job and names `--no-allocator` (`linux/src/memory/heaps.rs`). That does not hold for
a span [within pages that are in use](fixed-mapping-lands-on-free-pages.md), which may well be a block of the program's own.

**Test.** `tests/bugs/cases/fixed-mapping-lands-on-the-heaps`.

**Cost.** It halts even if the heaps would never have grown that far, which nobody can know. The allocator cannot move blocks that it has given out.
