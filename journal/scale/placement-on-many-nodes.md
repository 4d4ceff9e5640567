# Placement on many nodes

**The problem.** [The rule](../several-nodes/one-rule-for-placement.md) was tuned on four nodes, where a retreat to one is cheap. With 1,024 threads on 32 it gave up while an index
was being copied, left a 240 GB heap [on 6 to 14 machines](large-heaps.md) for 13 minutes, and made 45,570 moves in one run.

We kept the rule and changed what it counts. A controller built anew round measured progress was considered and not written, for want of time to test it.
Progress is still sampled CPU time, less spinning and the runtime's share.

## What changed

Only the last two rows were timed by themselves. "Model" means a made-up program in `policy/src/placement/tests`.

| Change | Why | Evidence |
|---|---|---|
| Waits for first copies are not held against a trial, until the heap could have crossed a link twice at its measured rate. Unless a table is being streamed, failed investments may take 1% of the job's time on four nodes and 56% on 32 | The retreat from the index | Model: a copy of 50 s is borne |
| Urgency grows in proportion to the cluster, and not as its root. Four nodes are unchanged | On 32 nodes a good phase left gathered loses as much as a failed trial | Model |
| Threads that queue for a mutex count as busy. Moves follow average loads, and each puts off the next by 50 ms | A node whose threads all queued looked idle, and was sent more. That is our guess at the 45,570 | Model: at most 20 moves a second under a swinging load |
| A pool's idle threads are dealt with its busy ones, in rows | Each woke on node 0 and was moved in mid-task | racon, below |
| A team starts where the last from its call site should have. A site is the maker's depth of stack, which needs no unwinding; two sites may collide | Threads cost nothing to move before they run | hifiasm on four nodes of one core: 22.2, 21.6, 19.5 s against 23.9, 20.9, 21.3, which is noise |
| A team's maker goes to the head of the queue for a core | It hands out the work, and waited a round of 1,024 slices | racon, below |
| A heap of over two nodes goes to all, and keeps them | The 240 GB run | Model |
| A job that is held up for 20 s is tried on a quarter of its nodes | A fought page tours fewer | Model only |
| Threads in calls are a crowd while they load a large heap | 120 s of loading on one node | Model only |
| A lone thread goes to its data | | Below |
| A mapping moves 32 extents at a time. One thread still copies it | Round trips for each extent | 128 MiB from another node, 1 ms away: 0.34, 0.26, 0.29 s against 2.24, 1.92, 1.87 |

## 32 nodes of one core

One host, 1 ms, 1,024 threads, tiny inputs, `--visits auto`, three runs each in turn. **Every run was stopped at 18 s, so no answer was checked.** The new side had the first seven rows, and a few minutes' other work.

| Seconds | Native | `6a5bf337` | New |
|---|--:|--:|--:|
| The stand-in's `correct`, 300 kb | 3.1 | 11.4; stopped once, with 0.7 cores busy after a retreat; one run printed nothing | 13.0; stopped twice, with 12 busy and no retreat |
| racon's `align`, 2 Mb | 2.5 | stopped three times, with 0.2 to 0.4 busy | 11.1, 9.2, 8.2 |

That is far from 80% of native. On both sides a gathering then left node 0 doing nothing for 10 s. It had up to 93 threads fetching pages back, each polling every 250 us. They now poll
less often as there are more. In one later run on four cores, the phases after a gathering took 0.5 to 1 s each.

At `1719987e`, which has all of this page and much other work, that stand-in was right in 16.9, 15.8 and 16.0 s, against 2.85 natively: **18% of native**. racon with 1 Mb, 1.9 s natively, was stopped at 19 s three times.
`6a5bf337` was stopped in all six runs. Inputs so small show mostly fixed costs; the rehearsal's own sizes were not run.

## 32 machines

One run of the rehearsal's stand-in, at `bd234b66`, was right in 232 s. Placement made two mistakes. It gathered as a shuffle of 38 s was ending, since fewer busy threads made the stake smaller.
And the good phase after that waited 13 s for the debt. So the limit no longer falls during a long phase, the loss of one that is ending is written off once, and on a large cluster a debt puts off a new phase for about a second.

## Four nodes of 8 cores

32 threads, 600 kb, the same commit with and without these changes, in turn. It lacked those of the last section. Every answer was right.

| Seconds | Without | With |
|---|--:|--:|
| `standin-lean` | 1.66, 1.62, 1.67 | 1.55, 1.68, 1.52 |
| SKESA | 14.85, 13.97, 14.62 | 15.21, 14.37, 14.90 |
| `minimap2 -c` | 1.62, 1.48, 1.57 | 1.52, 1.46, 1.49 |
| racon | 4.27, 3.49, 3.95 | 3.53, 3.82, 3.33 |

The next table has all the work between two commits, and not only placement's. Four nodes of 8 cores, 32 threads, default options, in turn; every check passed.
The first five have `quick` inputs, and the next four 1 Mb.

| Seconds | `d5183c9d` | `e9ef51c5` | Medians |
|---|--:|--:|--:|
| `standin-lean` | 4.71, 4.24, 4.52 | 3.55, 4.30, 3.34 | -21% |
| SKESA | 12.69, 12.72, 12.84 | 13.70, 12.83, 11.75 | +1% |
| `minimap2 -c` | 6.24, 5.87, 5.99 | 5.60, 5.48, 5.46 | -9% |
| racon | 6.56, 7.59, 6.63 | 6.25, 6.17, 5.37 | -7% |
| xz | 7.76, 7.37, 7.10 | 8.20, 7.57, 7.06 | +3% |
| MEGAHIT `read2sdbg` | 4.89, 4.94, 5.12 | 4.81, 5.33, 4.69 | -3% |
| bowtie2 | 7.16, 6.46, 6.35 | 5.49, 5.30, 5.29 | -18% |
| bwa | 2.84, 2.49, 2.51 | 2.63, 2.18, 2.27 | -10% |
| pigz | 1.28, 1.19, 1.08 | 1.18, 1.27, 0.89 | -1% |
| `micro-bins` | 2.03, 1.98, 1.83 | 1.96, 1.84, 1.88 | -5% |

**`micro-mutex` lost 63%**: 10.8, 12.7 and 16.8 million sections a second, against 31.9, 34.2 and 34.4. It runs with `--placement spread`, so the controller has no part in that. We suspected visits, but the loss comes with splitting.
With 32 threads a run makes either about 31 million or 11 to 16. The slow kind came in one run of three before, and now in three of three, four of six without visits, and none of six with `--no-split-pages`.
With 8 threads no run was slow. We have not found why it has become more common.

## A lone thread

It is sent to the node that is sending most, once 8 MB have come from there without a break. That needs nothing on the path of a miss, and costs two or three ticks for each move.
One thread makes passes over 1,200 MiB on four nodes of 400M, 200 us apart. Seconds, three runs in turn:

| | Fill | Scan | Update | 2,000 dependent loads | Pages moved |
|---|--:|--:|--:|--:|--:|
| No limit | 0.56 to 0.65 | 0.063 to 0.083 | 0.072 to 0.085 | 0.001 | 0 |
| `d5183c9d` | 1.59 to 2.04 | 2.16 to 2.63 | 3.07 to 3.79 | 0.61 to 0.63 | 1,104,000 |
| Now | 0.81 to 0.96 | 0.24 to 0.29 | 0.33 to 0.41 | 0.72 to 0.76 | 40,000 to 49,000 |

The scan takes 4.2 times as long as with no limit, from 39; the target was 3. What is left is a fixed 50 ms or so for each node, which should vanish beside a node of 30 GB. Dependent loads lose a fifth.

**A wrong guess:** that one tick of traffic shows a stream. Read-ahead from a third node sent the thread there, its return looked like a bounce, and it was left alone for the rest of the pass: 0.6 and 1.0 s for the scan.

**Another:** that a thread which is alone for a moment is a lone thread. On 32 machines, minimap2's heap reached 23 of node 0's 27 GiB. The stage that appends to its index was sent to an empty node,
missed its pages there, and was gathered, 20 times in 90 s. Now a thread must have filled a quarter of the node by itself, and node 0 must be about to evict. The table is from before that; afterwards the scan took 0.26 to 0.29 s and the update 0.34 to 0.50.
A small minimap2 on four local nodes showed the fault neither before nor after, so only a model checks the cure.

## Not done

Eviction still has one thread. A node above three quarters still guesses less, whatever room the cluster has. Placement does not weigh nodes by their speed.
