# `one-thread-that-fills-many-arrays-crawls`

**Found by** a trial of real programs, as a user would.

**Showed.** minimap2 indexes 30 Mb of reads on four nodes of 220 MiB, 1 ms apart. One thread appends each minimizer to one of 16,384 arrays that grow by `realloc`. That takes 1 s natively, and 68 to 85 s here, with no core busy and the cluster half empty. The arrays' tails are 64 MiB, and would fit the node. 0.3.0 has it too. It may be what the known issues report of minimap2 on machines. But no copies are sent ahead for a heap that fills the node (policy/src/placement/ahead.rs:56).

**Cause.** the tails are evicted, and each comes back by a miss of its own. A trace had 4,751 misses on 4,740 pages at the appending store, and 5,177 in `realloc`'s copy, with no migration. That is confirmed. The rest is read: probation (policy/src/eviction/probation.rs:33) is meant to keep "the tails of open bins", but holds only a sixteenth of the node, and a thread that makes 400 misses a second rewrites few of them in that time. So each miss makes room for the next. In other runs `roomier` (policy/src/placement/roaming.rs:89) also moves the thread away from all its tails.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/one-thread-that-fills-many-arrays-crawls`.
