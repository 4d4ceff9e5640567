# Filling bins in turns, and draining them in excerpts

## The problem

Threads put small chunks on many lists, each under its mutex, and then one thread follows each list and frees its chunks. On 32 machines that was the main job's worst phase.
[The earlier aim](bins.md) was one miss for each chunk, and that is far too dear when a chunk is a kilobyte.

Unless it says otherwise, a figure is one run on four cores of a busy host, with one-core nodes 2 ms apart, and threads spread by force. Like runs differ by up to twice, so trust the counts.
The main case is `GOODS=58 shelves 256 256 1500` on 16 nodes at 160 MB/s: 450,000 parcels, or 223 MB. At `d4266ff5`:

| Phase | s | What it did | Floor |
|---|--:|---|---|
| Filling | 14.5, 23.4 | A miss for each parcel | One trip for each node, and 0.4 s of one core |
| Draining | 4.6 | A million pages moved, or 4.1 GB | 209 MB, which is 0.1 s on these links |
| Ending | 13 | With no frees it takes 1 s | None |

**Pages hold many bins' chunks,** so each node fetches most of the heap. And `free` never touches a block's page, as we had suspected: its cost was in 32 relays that all nodes locked.

## What each change gains

| | Filling, s | Draining, s | In all, s | Misses | Pages moved | Excerpts, MB |
|---|--:|--:|--:|--:|--:|--:|
| `d4266ff5` | 14.5 | 4.6 | 32.3 | 421,000 | 1,013,000 | |
| Turns and excerpts, with the old relays | 2.0 | 1.8 | not ended at 12 | 34,000 by then | 49,000 | 214 |
| Turns and each node's relay | 2.1 | 4.9 | 10.0 | 79,000 | 1,006,000 | |
| Those, and the owner names a list's pages for prefetching (`3f7b0315`, `TESSELLATE_TRY=pages`) | 1.3 | 5.4 | 9.7 | 35,000 | 386,000 | |
| **Those, and excerpts** | 1.6 to 1.7 | 0.9 to 1.7 | 4.9 to 7.4 | 25,000 to 31,000 | 33,000 to 52,000 | 215 |

An excerpt brings 48 parcels there, and its bytes are within 3% of the floor. Naming the pages saves the trips, but still moves seven times the bytes, and fills the reader with copies. It was taken out.

**Excerpts need turns.** A list's owner can follow it only as far as it has the chunks, and turns are what put a node's chunks next to each other. Without them an excerpt has one to three.

Other shapes, with `shelves 128 256 1000` on 8 nodes. Each is filling, and then draining, in seconds.

| | Before | After |
|---|---|---|
| Plain | 5.0; 0.6, with its goods unwritten | 0.8; 0.5 |
| Skewed shelves | | 0.8; 0.7 |
| Parcels copied with `memcpy` | | 0.8; 0.5 |
| Arrays that grow under the lock | 30; 0.3 | 8.2; 0.3 |
| The drainer stores to each parcel | | 0.7; **5.4**, by pages |
| 150 us of work for each parcel, where turns must end | 9.4; 0.8 | 8.3; 1.1 |
| `bins 64 300` | 17.3; 6.6 | 4.9; 3.1 |
| The stand-in's `binning`, 220 MB | 9.0; 7.4 | 1.9; 2.3 |

## With default options, on a quiet host

Four nodes of 8 cores and 32 threads, at `addabfac`, with `--bins never` and `auto` in turn, three times each. The real programs gave the native answers. Seconds.

| | Native, 8 cores | Never | Auto |
|---|--:|--:|--:|
| racon | | 5.5, 6.0, 7.5 | 6.1, 6.2, 6.3 |
| `minimap2 -c` | | 5.1, 5.4, 5.9 | **6.0, 6.5, 6.6** |
| SKESA | | 11.3, 11.7, 11.9 | 10.6, 11.2, 11.7 |
| hifiasm | | 9.4, 9.5, 9.8 | 8.2, 8.6, 9.6 |
| `shelves 32 1024 100000`, with 40% of the heap on a node: filling | 1.0 | 2.6, 2.6, 3.0 | 0.8, 0.8, 0.8 |
| Its draining | 0.4 | not ended at 8, thrice | 7.2; not ended at 10, twice |
| `bins 32 1500`, on nodes of 800 MB: filling | 1.7 | 5.3, 5.8, 6.1 | 3.9, 3.9, 4.0 |
| Its draining | 0.4 | not ended at 5, thrice | not ended at 7, thrice |
| The stand-in's binning of 0.9 GB; 1,024 threads, 32 one-core nodes of 500 MB, 2 ms apart | 0.5 | not ended at 17, thrice | 12.9; not ended at 17, twice |

minimap2 took 14 to 26 turns, presumably at its work stealers' counters. `fe3288e0` takes none at a locked addition, and one run of minimap2 then had none. That has not been timed on a quiet host, and hifiasm's gain may have gone with it.

**So the targets are missed with default placement.** It gathered and spread the threads again and again in those runs. A heap that was filled on one node is then scattered by eviction,
so that an excerpt of `shelves` had 12 parcels. On 32 machines with room for the heap, binning 12 GB took 33 s and indexing it 38, with 18 changes of layout, mostly gathered. That was at `4e346c94`, before `f937c11b` made turns begin sooner.
Nodes that hold a third of the heap have not been tried there, nor has `bins` with 100 GB.

## Why `shelves` drains slowly

With `GOODS=58 shelves 32 1024 24000` on four one-core nodes of 160 MB, spread by force, the parcels come in about 7,000 excerpts. Nearly all other misses and visits are **frees**: a batch has 1,024 blocks for 32 owners, so each posting has 32.
Relays are used only among over 64 heaps. `0118081d` used them on any node but the first.

| | Without | With |
|---|--:|--:|
| Spread by force: misses | 41,800, 68,650 | 22,244, 22,597 |
| Its draining, s, on four busy cores | 4.4, 4.9 | 2.7, 2.6 |
| `shelves 32 1024 100000` on four nodes of 8 cores and 640 MB, default placement, quiet host: draining, s | 7.3, 7.4, 7.8 | not ended at 11, 7.1, 7.0 |

So it was taken out. Default placement fills the heap on one node, and eviction then scatters it: an excerpt has 13 parcels, for 98 when it was filled spread. Try that commit again once the first of the next steps is done.

## Not built

- **Sending the drainer to its chunks.** Its table or array would have to follow it at each hop, and that is as large as all the chunks so far.
- **An allocator that keeps each bin's chunks together.** `malloc` comes before the lock, so it cannot know the bin. And a thread has only three pages' worth for each.
- **Excerpts as lent lines.** A kept page must first move to its home, which would part a list's neighbours again. A seal leaves it where it is, and costs one shootdown for each extent.
- **Holding pages for a turn.** A hold ends after 100 ms, and other nodes' requests would queue behind it. Threads that simply do not ask need no change to the protocol.

## Wrong guesses

| Guess | What happened |
|---|---|
| Each node can decide on turns by itself | Those that had yet to decide split the pages again, and no turn ever got them |
| The time between two misses is the program's work | By the clock it includes waiting for a core. Even CPU time was 15 to 400 us, where the program needs under 5. So turns begin on weak evidence, and are judged by what they achieve |
| The misses before the first turn show what misses can do | They are several times slower than later ones. With 150 us of work, turns took 15.5 s for 8.4, and seemed to pay. Hence the one pause after a narrow win |
| A loss should rest for ten times its length | A phase's last threads always lose, and the final round then went by misses |
| A relay can be sent on under its lock, if it has two trays | On one node, two threads then did all the frees of a thousand |
| Fetching 16 inboxes at a time, and not 64, would keep them from being stolen | No gain that we could see |

## Next steps

1. Tell placement about turns. They keep one node's cores busy by design, which it takes for a failed spread. A heap that will fit no node should be filled spread, and left so while excerpts flow.
2. Find why turns were slow with 1,024 threads on 32 one-core nodes. One run had 99 turns and only 49,000 misses, and still had not ended.
3. Let a lender pass a walk on to the next block's owner, and evict together what was allocated together.
4. Excerpts that may be written, and excerpts for arrays of pointers.
5. Many postings to inboxes still miss twice, since all nodes send to the same owners at once.
6. Stripes still serve locks with much work in between. Time them against visits, and delete them if they no longer gain.
