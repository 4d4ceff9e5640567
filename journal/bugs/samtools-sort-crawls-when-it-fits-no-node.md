# `samtools-sort-crawls-when-it-fits-no-node`

**Found by** a trial of real programs, as a user would.

**Showed.** `samtools sort -@ 64` sorts 600,000 records in memory, on four nodes of 105 MiB, 1 ms apart. That takes 3.5 s natively on one core. Here a sixth of the output is written after 35 s, and it has not ended after 90, with under one core busy. It is the same on eight nodes. 0.3.0 has it too. `samtools view -b -@ 128` on eight nodes of 63 MiB had not ended after 70 s, for 4.

**Cause.** one thread merges, and hands each block of 64 KiB to htslib's pool by a mutex and condition variables. The pool's idle threads are dealt out over all nodes, so the pool's pages and each block cross the network with the lock held, while the merging thread misses on records all over the heap. `top` confirms those waits. The rest is read: each gathering is undone within 2 s by "the heap needs that many nodes" (policy/src/placement/controller/mod.rs:272, room.rs:127), which spreads the threads as well as the heap, though only two or three of them are awake.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/samtools-sort-crawls-when-it-fits-no-node`.
