# `fixed-mapping-lands-on-a-block`

**Showed.** a program maps a page with MAP_FIXED at an address of its own choice. Natively nothing is there. Here it is inside a block that `malloc` gave, whose content is lost, and the status is 0. A halt that names --no-allocator is a legitimate fix.

**Cause.** `heaps::guard` lets a program map over its own blocks, and cannot tell whether it meant to.

**Tried.** no guard can tell. A program that maps at `block + 4096`, and one that maps at the same number by its own choice, make the same calls from the same state. Natively the first sees the new page through `block`, and the second does not. `fixed-mapping-lands-on-free-pages` demands the first. To halt both only moves the bug: with --no-allocator the block is at 0x200000281000, and that address gives "1 wrong" too. So it does natively under `setarch -R`. Linux is saved only by chance, and by placing blocks above 64 TiB, where our workers are themselves. A random start for the heaps would make this case hold nearly always, and leave the wrong answer to chance. The argument holds only for an address that is already a block's. Round ones were hit too, and no longer are: `fixed-mapping-at-a-round-address`.

**Seen.** at 13fc655, and since. Control: natively.

**Fix.** Every `MAP_FIXED` or `MREMAP_FIXED` in the heaps halts the job, but for the allocator's own renewal of a whole run that was altered. With `--no-allocator` the blocks are glibc's, and a fixed address replaces whatever is there, as on Linux.

**Cost.** A program that maps over a block of its own needs `--no-allocator`.

**Test.** `tests/bugs/cases/fixed-mapping-lands-on-a-block`.
