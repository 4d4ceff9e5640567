# A full cluster

The problem: [a heap that did not fit](../bugs/heap-that-does-not-fit-stands-still-in-silence.md), and [a recovery that only just did not](../bugs/recovery-onto-just-enough-memory-hangs.md), stood still for a time that
grew with a node's memory. The evictor gave up after 500 hopeless rounds, and each read every page of the node for zeroes, with a shard locked. During a load each look was a signal and
a system call too, so a load that did fit crawled as well. The aim: an answer within 10 s on nodes of any size, and never a halt of a job that fits.

## What was done

| Change | What it gives |
|---|---|
| A node asks all nodes, along the tree, who has room. It asks again when those have filled up, or after a rest | No sweep begins for pages that nobody can take. A calm node used to try only three others |
| While nobody has room, a round visits only extents with pages to drop, which each shard's tally leads to | Such a round mostly took 20 to 100 µs on a node of 2 GiB |
| The search for zeroes is apart from the rounds, in slices of 10 ms, and rests 16 times as long as it works. It fetches a mapping's rights before it reads | It no longer holds up a load, or takes a core from a nearly full node |
| A taker is filled only to the cluster's level | Pages are not pushed to and fro |
| For a desperate node, a taker may use the frames that are kept from guesses | Above 97% it took one page of each extent: 6,478 pages in 1.5 s |
| The job halts once *every* node has said for 2.5 s that it is full of pages with no other copy, and has searched them since | An answer counts for 250 ms at most, so a pause is no lack of memory. A page on its way is in nobody's tally, so neither is a slow link. A cut counts for nothing |
| If some node should have room, but no page moves for 60 s of such answers, it halts all the same | No hang from a cause that we have not thought of. It was never seen |
| The launcher counts only the room that nodes give to others' pages | The job waits for its lost node before it loads anything |

The question about room is a query between workers, like the one about CPU time, and changes no state of a protocol. The simulator already hands pages over at any moment, to any node.
The rules are in `policy/src/eviction/room.rs`, with unit tests.

## Measured

One run each, on four cores that builds also used, so the times are rough. The new build was at opt-level 1. Figures in brackets are the finder's, on six busy cores.

| A heap that does not fit: seconds from 98% full to the halt | Before | Now |
|---|--:|--:|
| 3 nodes of 32 MiB | 11.9 (12) | 1.9 |
| The same, with links of 20 ms and 5 MB/s | | 2.2 |
| 8 of 64 MiB, with 256 threads; before, 3 nodes | (24) | 1.6 |
| 3 of 256 MiB | (119) | 2.5 |
| 3 of 2 GiB, of which the last 2% take a part | | 5.1 |
| 32 of 32 MiB, from the job's start | | 7.1 |

The watcher polled, and saw the 98% up to a second late.

| A kill leaves 3 nodes of 256 MiB: seconds until threads run | Before | Now |
|---|--:|--:|
| 91% full | (10) | 1.6 |
| 96% | (24) | 1.7 |
| 98% | (56) | 2.1 |
| 99.2% | | 2.6 |
| 315 MiB for 5 nodes of 64 MiB, and the lost node can come back | (938, with 4 nodes) | 2 |

These fitted, and were not halted: 97% of 4 nodes, one of which was paused three times for 3 s, on links of 20 MB/s; 93% of 3 nodes on links of 20 ms and 5 MB/s; 97% of 8 nodes with 64 threads; 94% of 32 nodes.
`scripts/campaign-miniature 256` gave the native answer through a lost node, with a pause of 270 ms. Its heap reached only 78%, so by its own rule that run does not count.

## What we got wrong

- We took one whole search, after the node had filled, to be cheap. It took a second for 2 GiB, which would be a minute for 128 GB. To remember which pages have been seen to hold a store would cost
  8 bytes an extent, and the first reading would still have to be done in time. So the search goes in random order, and 16,384 extents with nothing are enough. That is exact up to 4 GiB. Above that, the odds
  of halting while a thousandth of a node's extents have zeroes are one in ten million. **No node of over 2 GiB has been tried.**
- Any page of zeroes began the search again. But a stuck thread gets that one frame, and the search finds it again before the thread has written to it. Now scraps do not count.
- Each lap also pruned the ranks of all extents, which grows with the node. Short laps now do that only now and then, and a visit sees for itself that a rank is stale.

## Left

A job that is 91 to 99% full loads quickly, but runs slowly if its threads must then swap their pages: reading the whole heap took 6 to 19 s. In its last 32nd a node fills pages one at a time.
