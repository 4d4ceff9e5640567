# Attacks on the fixes to capacity

**What held.**

- Dropping zeroes, the widened `munmap` and the freeing of page tables. Four threads turned shared pages to zeroes and back, and checked every load, while three
  mapped and unmapped small neighbours. That ran in 4 to 12 MiB for each node, with migration, restless placement, random splits, checkpoints and killed workers.
- The pool of segments. Four threads took and gave back blocks of every tier, passed some on, and forked. Each checked `calloc`'s zeroes and its own content.
- A heap that really is too large still halts the job, even while another thread keeps reading zeroes.

**What broke.** [A fixed mapping on the heaps](../bugs/fixed-mapping-lands-on-the-heaps.md) gave a wrong answer, before they moved and after.
The fix of leaked heaps made [`malloc` fail in a child](../bugs/malloc-fails-as-a-child-exits.md).

**Changed tests.**

- `gathering-a-wide-heap-panics` still has one node own the whole table when the job is gathered. On a busy host its first form never got so far, with or without the fixes:
  placement gathered the job within 6 s.
- The seeded bug `copy-dropped-during-upgrade` removes the same check, which has moved into a function.
- `a_heap_that_was_only_claimed_knows_its_id` fails without its fix.

**A second round**, against those two fixes.

- Programs that map over their own blocks are not halted: slabs, runs, aligned and grown blocks, from several threads and in a forked child.
- A small mapping [on a segment's free pages](../bugs/fixed-mapping-lands-on-free-pages.md) still gave a wrong answer, and one just below the heaps turned the check off.
  `fixed-mapping-lands-on-a-block` is open.
- The fix for a child's `malloc` was read again, and its case held three times over.

**A third round**, against [slabs of mixed sizes](../bugs/allocator-strands-memory-in-slabs.md). The code was read for blocks that sit in a cache while their slab is
converted, for alignment, and for `malloc_usable_size` from another thread meanwhile. Twelve threads then sifted blocks of 8 to 9,000 bytes, passed some on, trimmed
and forked, and checked every byte and size: on one node, and on two with checkpoints. Nothing broke.

**A fourth round**, on a host whose load was 70 to 290. Nothing broke, but [a worker's own memory grows under constant eviction](../scale/main-job-in-miniature.md). We found bounds, and no leak.

- [Discarding the parts of whole pages](../bugs/parts-of-whole-pages-keep-their-records.md): every scenario of the model checker with split pages, the large one too, 40,000 new seeds of the simulator,
  and six runs of the memory tester with random splits. The model always pins the parts first. The worker also discards them when it has pinned only the page, which only the memory tester tries.
- [A nearly full cluster](../bugs/nearly-full-cluster-halts.md), with 16 threads that swap slices on 256 MiB. 250 MiB now finish in 37 s, where they halted. 253 MiB get on, at about 20 s a round.
  254.5 and 255.5 MiB halt after 106 to 131 s, where 255 used to take 33 s. Nothing tells the user that a job crawls for lack of memory.
- [The new addresses](../bugs/fixed-mapping-at-a-round-address.md): static, fixed and position-independent programs, with `brk`, `MAP_32BIT`, hints, a reservation of 15 TiB, and a child's table at 16 TiB.
