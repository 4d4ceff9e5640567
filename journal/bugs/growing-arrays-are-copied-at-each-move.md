# `growing-arrays-are-copied-at-each-move`

**Found by** a test of large heaps.

**Showed.** one thread appends to twelve arrays, and has `realloc` add 256 KiB to each when they are full, up to 240 MiB each. That is cheap with glibc, since `mremap` moves only page tables, and C programs rely on it. Natively it takes 2 s. Here it takes over 40 s on ONE node, nearly all of it in `realloc`, which moves blocks less often than natively. Four arrays of 500 MiB take 14 s for 1.3. On several nodes the moves cross links too.

**Cause.** the allocator passes large blocks to `mremap` (crates/allocator/src/huge.rs:61). A move copies every touched page through a buffer, at about 1.3 GB/s, and discards the original (crates/linux/src/memory/remap.rs:147, crates/worker/src/faults/copy.rs:99). Its new place is the first gap that fits, with no room to grow, so neighbours keep pushing each other out. Smaller blocks get a quarter to spare for just this reason (crates/allocator/src/blocks.rs:121). Confirmed by the time in `realloc` and the count of moves. docs/compatibility.md says that a move copies, but not what that costs.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/growing-arrays-are-copied-at-each-move`.
