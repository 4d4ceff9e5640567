# `allocator-wastes-gaps-between-medium-blocks`

**Showed.** as `allocator-strands-memory-in-slabs`, with records of 1 to 4 KiB. The peak is about 27% above glibc's.

**Cause.** a gap ends where its slab does, and a slab has room for only a few such blocks, so part of each gap is left over. That adds to the rounding of sizes.

**Tried.** mixed slabs, which mended the rest. Then slabs of 64 KiB for these sizes, which makes this case hold (7%) and mends little else: records of 4 to 26 KiB stay 36% above glibc, and phases that go to and fro between 200 bytes and a few KiB, keeping one in a hundred, 75%. A gap serves only its own tier, since a block's address tells its tier. To mend those is to give up slabs and tiers, which is to be glibc's allocator.

**Seen.** every time. Control: the run with --no-allocator.

**Open.** A fix is left to try.

**Test.** `tests/bugs/cases/allocator-wastes-gaps-between-medium-blocks`.
