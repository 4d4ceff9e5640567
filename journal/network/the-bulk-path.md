# One bulk path, and a crate for checkpoints

## The problem

Bulk bytes left a process in three ways, each with its own pacing. The mesh's bulk lane had an allowance. The store's second copy stopped for an answer every 4 MiB,
and a callback in the worker slept between batches, while its uploads had no pacing at all. The launcher packed replies in a sender of its own.
Saving lived in the worker, and a thread-local told the miss path whether its thread might wait for the disk. Writing both copies at once, in large blocks and on
several streams, would have had to change all of these together.

The aim was to move the code and keep the behaviour. The stored format is the same.

## Who sends the second copy

| Option | Why, or why not |
|---|---|
| On the mesh's bulk lane | Not built. The mesh joins workers, and a store must also take copies when its node has none, and from the launcher. A slow disk would hold up the pages behind it. |
| The worker, on a stream | Not built yet. A node whose disk is left out has no file to read back, so the daemon's copy would have stayed as a second mechanism. |
| Both copies at once | The goal, but a slow replica then holds the program's writers, and a rest holds them too. That needs room for copies first. |
| **The daemon, on credit that its client holds** | The worker knows whether its link is busy, and the daemon has the file. A `Flow` sends nothing itself, so the same one paces a stream or another process. |

A stream keeps a window full: 16 MiB for somebody who waits, and 4 MiB in the background, which is the most that the old copy had in flight. Only on a busy link does it
drain after each 4 MiB, and rest three times as long, for a second at most. The rest belongs to the link, so several flows rest together.
Whether the node is starved is still a guess by the worker (a free core, and pages on their way), but the link is now told it once and decides for all.

## Who waits for the disk

A copy that a store forces out is queued under its shard's lock. A thread must wait for room afterwards, and a handler of messages must not.

| Option | Why, or why not |
|---|---|
| No step waits, and threads wait at chosen points | Not built. A point that is forgotten, in a large `madvise` or in the evictor, lets copies pile up without bound. |
| **Steps wait, unless taken `as_handler`** | Only three handlers take steps outside the dispatcher: an offer, a thread's arrival and the dropping of copies. |

The price is that a new handler can forget, and then stalls its poller behind a slow disk. Only its function's comment says so.

The queue held 64 copies of any size. It now holds 16 MiB, which is the same for whole extents and up to 4,096 single pages.

## Figures

Four cores of a busy host, as two nodes of two on loopback, with one disk. The builds ran in turn. Seconds: the median and the range of three runs, or of four in the last row.

| | 659e4096 | As first written | With the rest corrected |
|---|--:|--:|--:|
| A checkpoint of 1.5 GB, idle | 3.76 (3.73 to 3.91) | 3.29 (3.29 to 3.60) | |
| The same, with random writers | 4.55 (4.24 to 4.55) | 4.77 (4.13 to 4.93) | |
| Copying 2.1 GB, one reader | 2.09 (1.89 to 2.11) | 1.97 (1.75 to 1.98) | |
| Two readers | 2.06 (2.03 to 2.44) | 1.90 (1.60 to 1.92) | |
| Taking it for writing | 2.08 (1.95 to 2.29) | 2.26 (1.89 to 2.29) | |
| A checkpoint of 1.5 GB, while paging | 5.44 (5.01 to 6.01) | **7.10** (6.18 to 9.21) | |
| The same, again | 5.75 (5.46 to 7.60) | 6.50 (5.93 to 7.83) | 5.93 (5.15 to 6.40) |

`scripts/bench-recovery 768`, three runs each: the first checkpoint took 1.8 to 1.9 s before and 1.6 to 1.8 after. Threads ran 1.4 to 1.6 s after a kill, and then 1.5 to 1.6.
After silence they ran in 10.9 to 11.9 s, and then 10.9 to 11.1.

The builds differ by other changes too, and these were not timed one by one. The window probably explains the first row, and sealing outside the route's lock the two readers.
Nothing ran on separate machines, or with a larger heap.

## A wrong guess

A sliding window seemed to change nothing on a busy link, since the flow drains there anyway. But a program that pages wants the link only now and then. When the flow found it busy
after a burst that had found it free, it waited for both to arrive, and rested for both. That made the checkpoint 13 to 30% slower. A burst is now charged its own bytes' share of the time.

## What is left for speed

- The windows are constants in `bulk/flow.rs`, and the queue's room is one in `checkpoint/src/save.rs`. None is derived from the link or the cores yet.
- A worker can open a `Stream` in the background to each store. But a store takes a segment over one stream, in order, so striping needs offsets or several segments.
- A block is still one extent. `Pages::write` and `Pages::read` are the only code that knows, and a `Chunk` would need an offset within its block.
- A node whose own store is left out uploads its first copy at full speed, as before.
