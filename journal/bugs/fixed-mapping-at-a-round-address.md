# A fixed mapping at a round address landed on other memory

**Showed.** A program mapped a table at 16 TiB with `MAP_FIXED`, and lost the content of another mapping, with status 0. At 4 GiB and at 32 TiB it crashed.

**Cause.** The program, very large mappings and libraries began at exactly those addresses. Natively they are free, and they are the ones that a programmer picks.

**Fix.** A position-independent program is now at 5.3 TiB, and each area for mappings leaves its first 341 GiB until the rest is full.
An address that is not round, or a table that reaches that far, can still hit something, as on Linux. [In the heaps it halts](fixed-mapping-lands-on-a-block.md).

**Test.** `tests/bugs/cases/fixed-mapping-at-a-round-address`.

**Cost.** With our allocator, the `brk` heap of such a program can grow to 683 GiB, and no longer to 6 TiB.
