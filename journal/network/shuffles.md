# Shuffles: fewer bytes first, then fewer packets, then fewer waits

## The problem

In the stand-in's `graph` phase each task reads one slice of each of 2,048 runs. With a heap of 12 GB that is 16.8 million slices of about 700 bytes. On 32 machines its two shuffles took
62 of 197 s, and each moved 97 GB to deliver 11. The plan was to put lists of pages in one message.

We did not build lists. The small shuffle and that of 243 GB had both moved about 100 MB/s a node, with very different numbers of messages, so bytes seemed to be the limit. And in a profile the
framing and sealing of the three small messages were a few percent of a slice's 55 us.

[`shuffle.c`](../../workloads/shuffle.c) is that phase by itself. "Small" figures are single runs on four cores of a busy host, with more nodes than cores: trust their counts more than their times.
"Quiet" ones are from a host of 32 cores, three runs of each build in turn.

## On 32 machines

One run each. The first cluster had links of 190 MB/s, and the second measured 76.

| | Before | With cohorts and packing |
|---|--:|--:|
| The stand-in's two shuffles, s | 62 | 37 |
| Pages that each moved, GB | 97 | 33 |
| The whole run, s; other work helped too | 197 | 147 |

A node then sent 28,000 packets a second, of 1.8 KB. Pacing took `shuffle 1024 2048 8192 680 8192` from 26.6 s to 20.6, with 12,000 packets a second. With skimming too, on a third cluster, the stand-in's second shuffle took 14.5 s and moved 26 GB.
Its first took 29 s there, after placement had kept the phase before it on one node.
With 242 GB, a shuffle took 48 s where it had taken 78, at up to 190 MB/s a node, which fills those links. Writing its result took 1.8 s, and had taken 29.

## Fewer bytes

| Option | Why, or why not |
|---|---|
| Lend only the lines of a slice | It happened by accident, when a shuffle was taken for a table: 25 s and not finished, against 9 (small) |
| Move threads whose slices are neighbours to one node | Not built. Each would take a table of 1.3 MB along, to save 8 MB |
| Have the lock's node serve one node's visits together | It helps only while visits queue there, as in the first round |
| **Gather a node's threads in *cohorts* before they take the queue's lock** | Sixteen neighbouring slices lie in 3.7 pages, and not in 19 |

The queue's lock cannot be told from the others, and the stand-in passes five on its way there. Counting stops put members out of step, since some take a detour. They now meet once at each address.

Zero bytes are left out of pages, with a bit for each byte. That needs no rule for when the link is slow: a region that is half zeroes was copied at 2.7 to 3.1 GB/s on loopback, with it or without (quiet).
Its gain on a slow link was not timed by itself. By arithmetic the first shuffle packs to 69%, the second not at all, and the graph to about half.

| Quiet; median (range), s | At `8a4011b0` | Cohorts, and the first two cures below |
|---|--:|--:|
| 32 nodes at 100 MB/s and 1.4 ms, `shuffle 1024 512 8192 680 8192` | 20.5, and two runs stopped at 25 | 8.8 (7.8-9.6) |
| The same slices on four nodes of 8 cores, with no limit | 5.5 (5.4-5.5) | **7.9** (7.1-8.0) |
| Slices of 12 KiB there | 2.4 (2.4-3.8) | 2.9 (2.6-2.9) |

A node that needs a quarter of every extent is quicker to fetch them whole. So none of this applies to four nodes or fewer, though it would help them on a slow link.

## The prefetcher's faults

A log of each guess showed five. Counts are from small runs.

| Fault | Cure | By itself |
|---|---|---|
| Eight pages of an extent fetched all of it whenever the link seemed idle | Not for an instruction whose threads wait for the same pages, or whose slices are long | Not timed. Loosening that test, and always running ahead there: 10.5 s to 6.1 |
| A guess is tested by holding it back. The test expired or was displaced before its miss came, hundreds of slices later, and running ahead lost its trust | Such a test lasts 4 s, and nothing displaces it | The stand-in's `graph`, from 9.6-14.0 s to 8.4-9.3 |
| A run gave up inside a slice that a neighbour had fetched | More patience, in a shuffle | 450,000-520,000 pages to 307,000 |
| A cohort's outermost thread lacks one slice in six, so its runs found nothing and left the loop. It missed a hundred pages one after another | The run *skims*: each slice counts as a find, and is left at once | 8.3 s to 4.1, at 8 ms. Quiet, at 1.4 ms: 7.7 (6.6-8.1) to 6.6 (6.1-7.4), with a third of the misses |
| The array of runs was still split, so no run could follow its pointers | It reads the parts that are here | Not timed |

**A wrong guess:** that threads wait for the same pages only in a shuffle. Look-ups of the same keys do too, and their table then came page by page: 13 s against 6. The instruction must now stride as well.

## Fewer packets

[Gaps](queues-and-gaps.md) have since replaced this.

While a node has 64 small transfers or more under way, it holds messages about reads for a sixth of the time that a transfer takes, and for 6 ms at most. Stores, locks and long runs are never held.
Together with the third cure, 32 nodes on loopback went from 8.3 s (7.9-8.4) to 6.0 (6.0-6.0), and slices of 12 KiB among eight nodes from 1.46 GB/s (1.16-1.67) to 1.88 (1.74-1.94).

## What gained nothing

All three were timed on the quiet host, and taken out.

| | Commit | Without | With |
|---|---|--:|--:|
| Protecting a block at its first read, where blocks are read again. One reader's slices of 12 KiB, GB/s | `ee16d859` | 0.43 (0.39-0.46) | 0.47 (0.39-0.48) |
| Idle cores copy ahead of a checkpoint's random writers. What two of them lose by 8.6 GB, s | `15c2f1f4` | 2.4 (2.2-2.4) | 2.5 (2.1-2.5) |
| And their faults unprotect 2 MiB at a time | `5e993567` | 2.5 (2.2-2.9) | 2.5 (2.5-2.6) |

The writers lose nearly all of the checkpoint's time, however little they copy. We suspect the address space's lock, which each new block takes, and have not shown it.

## Beside those

- A long or gathered `write` asks for its buffers 4 MiB ahead. The stand-in's `writev` had missed 8,192 of them in turn.
- Checkpoints transposed their columns a byte at a time, which was half of a restore's CPU time. With 8 by 8 tiles, 2.1 GB came back on two cores in 3.0 s (2.8-3.3) against 4.1 (4.1-4.5).
  With cores to spare it hardly shows: 8.6 GB in 2.8 s (2.7-2.8) against 2.9 (2.9-3.1), and at full speed after 3.9 s.
- A full node lets slices and short streams grow as others do. `bins 8 600` on four nodes of 260 MB then missed its chunks 86,000 times against 110,000. It still takes about 18 s, and 4.8 natively on one core.

## What is left

- **One reader's slices come at 0.45 GB/s, and the aim is 1.5.** On two nodes of 8 cores each end keeps three busy. Shootdowns take 38% of the owner's time. With none, a slice still costs 58 us, spread over copies, the cipher and the kernel.
- The first round of tasks has no cohorts, since no thread has missed yet.
- Freeing 200 GB and its copies takes 10 s.
