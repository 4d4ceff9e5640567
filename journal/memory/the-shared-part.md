# Heaps that fit no node: placing by the shared part

**The problem.** With a heap of two to four nodes, real programs took 4 to 40 times their native time. Placement went by the heap's size: over four nodes it never gathered, and
below that it gathered whenever pages kept coming back. But a page that comes back because it was *evicted* is a reason to spread, and only one that another node *took* is a reason to gather.
So a count whose table fitted no node stayed on the first, while SKESA's walk, whose graph fits one, was left spread.

## What was built

| Change | Where |
|---|---|
| A miss of a page that the node had evicted is a *refetch*, and no longer counts as bouncing | `Worth::on_miss`, `Sample::refetch_waits` |
| A job whose refetches outlast both its useful time and its bouncing is not left with one node. If it was gathered, that holds for 8 s, and four times as long at each relapse | `placement/room.rs` |
| Otherwise a heap of up to eight nodes may be gathered, unless its threads could fill more than eight | The same |
| A node that owns more than its share gives pages to those that own least, which drop copies for them | `shares_of_surplus` |

Before, a taker was filled to seven eighths before the next was asked, and a node that was full of copies took nothing. So the node that had loaded the input kept it, and had no room for copies.

Two more changes followed. [Read-only lines](../several-nodes/readers.md) have a page of their own.

| Change | Where |
|---|---|
| **Probation.** A page that is due to be handed over waits for one round, and stays if its bytes have changed. A digest stands in for the dirty bit that we cannot see | `eviction/probation.rs` |
| The report names a phase in which a third of the misses are refetches, with the memory or the threads that would help | `report/src/advice.rs` |

## Measured

A quiet host, with several such jobs side by side on cores of their own. Nodes had one core and were 100 us apart, and there were four threads and default options. Seconds, in three runs.
"Before" is `d4266ff5`. The other columns are one build with switches, each adding to the last. The ranges are wide, so most single steps are within them.

| Phase | Native | Before | Placement | Even shares | Probation | Whole extents for refills (not kept) |
|---|--:|--:|--:|--:|--:|--:|
| hifiasm's count, 310 MB on four nodes of 100 | 1.3 | | 13.6, 11.3, 11.9 | 12.0, 11.8, 11.4 | **10.7, 10.8, 8.9** | 8.7, 10.0, 11.8 |
| Its index | 1.1 | | 4.7, 8.0, 5.7 | 4.7, 4.9, 6.8 | 5.8, 7.1, 5.8 | 7.2, 5.4, 6.1 |
| minimap2's sketch, 540 MB on four of 260 | 1.4 | 19.4, 18.2, 24.7 | | 27.4, 21.8, 19.2 | 19.6, 19.4, 22.8 | 15.9, 18.9, 19.2 |
| racon, 70 MB on four of 30 | 11.5 | 28.4, 21.7, 22.3 | | | 24.8, 22.2, 24.8 | |

- **SKESA,** with 230 MB on eight nodes of 50, had ended in neither version at 36 s. It had made 44,000, 41,000 and 84,000 misses, for 234,000, 276,000 and 227,000 before.
  On a busy host one run ended in 43 s, which is its native CPU time, where the old rule had not at 45. Another stayed spread, and had not ended at 60.
- **Probation** gains a tenth in hifiasm's count. In minimap2's sketch it only wins back what the first two changes seem to have lost. On a busy host it saved 40% of the misses there, in two pairs of runs.
- **Even shares show no gain by themselves** on these programs. racon gained nothing from any of this, and its median is a tenth worse.
- **Whole extents for refills:** after eight stores in a row by one instruction have found only a copy, take back all the extent's copies. It may gain 5% in the sketch, and showed nothing in hifiasm.

```sh
simreads -o h -g 1500k -c 0 -C 30 -L 15k -E 2000; N="-n 4 --cores-per-node 1 --link-delay 100us"
tessellate run $N --memory-per-node 100M -- hifiasm -o o -f0 -r1 -t 4 h.long.fa
tessellate run $N --memory-per-node 260M -- minimap2 -x ava-ont -K 20M -t 4 h.long.fa h.long.fa
```

## Wrong guesses

- We took minimap2's sketch to miss on the tails of its 16,384 bins. With those kept, it still missed about once on each of 14,000 pages. They are probably the *next* pages of recycled blocks, which nobody is writing yet.
- We expected racon's 2x to be for want of room. Its misses hardly changed between nodes of 28 and 35 MB.

## Next

- Serial stages are still 8 to 14 times native, for a target of 2.5. The allocator knows which pages of a block hold nothing: they should be discarded and not sent, and never fetched back.
  Freed blocks also fill nodes: the stand-in's overlapper holds 360 MB for 125 in use.
- A gathering is still judged against a fixed quarter of one node's speed, and not against a measured one.
- Not built: eviction by each extent's rate of return, batches of a level's pages, fetching `objects[list[i].id]` ahead, and threads that follow shards. Flye was not run.
