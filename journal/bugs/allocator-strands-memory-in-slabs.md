# Slabs stranded memory

**Showed.** A program kept one in twenty of many small blocks, and went on to another size, ten times over. It took five times what it does with glibc.

**Cause.** A slab served one size until its last block was freed.

**Fix.** Once an eighth of a heap's slabs is unused, one that is at most half full may become *mixed* (`allocator/src/mixed.rs`). Two bits for each 16 bytes then say
where its blocks are, and its gaps serve any size of its tier. No block moves, and the records stay out of line. That program now takes 5% more than with glibc.
With blocks of a few KiB it is 28%, so `allocator-wastes-gaps-between-medium-blocks` is open.

**Test.** `tests/bugs/cases/allocator-strands-memory-in-slabs`, and the patterns `phases` and `sifting` in `crates/allocator/tests`.

**Cost.** To free a block of a mixed slab takes the heap's lock. Each segment has 1 MiB more of records, untouched until needed, so a block gets a mapping of its own from 30.5 MiB, not 31.
