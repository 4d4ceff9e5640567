# `lone-appender-collapses-past-its-node`

**Found by** a test of large heaps.

**Showed.** one thread deals records out to 8,192 buckets, which double with `realloc`. That is how minimap2 collects its minimizers. The heap ends at about two nodes' worth, on four nodes that are 1 ms apart. Natively it takes 2 s. Here each 64 MiB takes 0.3 s until the heap passes node 0, and then 6 to 12 s. The cores are idle, and the link carries about 3 MB/s. minimap2 2.24 does the same: `-x ava-ont` on 500 MB of reads collects its minimizers in 14 s natively, and had not at 185 s on four nodes of 2 GiB that were 2 ms apart. With nodes of 8 GiB, which it fits, and quiet pages going ahead, it took 29 s. So this may be the slow single thread of the known issues, if that heap had passed its node. It needs neither quiet pages nor 2 GiB.

**Cause.** the unused half of a doubled bucket is memory that smaller buckets have used and freed. Its bytes are dead but not zeroes, and it is cold, so the evictor sends it to other nodes (crates/paging/src/eviction/victims.rs:124). The thread then fetches each of those pages only to write over it, and one at a time: a full node does not widen a miss to its extent (`is_squeezed`, crates/worker/src/prefetch/mod.rs:159), and 8,192 streams are too many to follow. `realloc` fetches the old block in small pieces too (crates/allocator/src/blocks.rs:128). A trace has 35,563 misses of 1.6 ms in 70 s: 28,146 are the appending store, on 28,004 pages, and 6,765 are `realloc`'s copy. The trace and the control confirm the pattern; why the misses are not widened was only read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/lone-appender-collapses-past-its-node`.
