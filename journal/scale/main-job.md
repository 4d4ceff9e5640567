# The main job on 32 machines

This first part ends at 12.8x. [The second](#from-128x-to-182x) says what came of its ideas, and [Scale](../../docs/scale.md) has the latest figures.

The stand-in's `larkspur` profile with 1,024 threads and a 1.03 GB heap:

```
simreads -o g -s 77 -g 2m -c 30 -l 250 -i 600 -e 30000
tessellate run --hosts ... --key KEY --checkpoint-every 20s --stats s.json -- standin -p larkspur -t 1024 -o o.fa g_1.fq g_2.fq
```

The machines are virtual, with 8 AMD EPYC cores each. They are 0.94 ms and about 100 MB/s apart, through tunnels that use
their cores, and their speeds vary. The launcher ran on the first. **Every figure is from one run**, on one data set. Each
run that finished wrote the same bytes as the native run, which passed `check-contigs`.

Natively, with 8 threads on one machine, it takes **1,707 s** and 13,623 CPU-seconds. That is 3.7 core-hours for each GB,
against Larkspur's 13. We did not try other native thread counts.

| Commit | Machines | Options | Time, s | Speed-up | Misses for each CPU-second | Checkpoints |
|---|--:|---|--:|--:|--:|--:|
| Before padding | 31 | `--placement spread` | stopped at 200 | | 16,700 | none |
| `24536b9` | 32 | `--placement spread`, a checkpoint every 12 s | 123.1 | 13.9 | 208 | 9 |
| `c5156a6` | 32 | every 20 s | 146.1 | 11.7 | 206 | 4 |
| `3d48032` | 32 | every 20 s | **133.9** | **12.8** | 196 | 4 |
| `c5156a6` | 16 | defaults | 195.6 | 8.7 | 216 | 2 |
| `c5156a6` | 8 | defaults; and `--placement spread` | both stopped at 500 | | | 7; 8 |
| `3d48032` | 8 | defaults | 371.8 | 4.6 | 141 | 5 |
| `3d48032` | 8 | defaults, with 256 threads | 289.3 | 5.9 | 84 | 4 |

We did not run `baseline` on 32 machines. On one host it had not finished after 55 minutes ([baseline.md](../one-node/baseline.md)).

## Where the time goes

The aim is 24x, which is 71 s. Of the 133.9 s, computing alone would take about 60.

| | s | Why |
|---|--:|---|
| Correction, beyond its CPU time | 45 | The two causes below |
| Partitioning and counting, twice | 20 | Each thread follows hundreds of pointers in turn, a round trip each. Natively these take under 3 s |
| The rest | 8 | Copying the graph to every node; taking the queue's lock round 32 nodes at each phase |

A trace at depth 300 showed:

- **The first page of a table still shares with the allocator.** Padding protects a block's end, but its header, and
  the arena's, are written whenever a neighbour is allocated or freed. Every thread reads every page of the graph about once a
  millisecond, so each such store stalls all of them for a round of refetching, about 10 ms on busy nodes.
- **About 40% of one node's threads were asleep on the queue's mutex.** If the lock's page leaves while the lock is held,
  all who then fetch it go to sleep, and they are woken one node at a time.

Automatic placement costs some 10 s more than `spread` here. It is right to gather the short phases, but finding that
out takes 2 to 5 s each time. Until `42770be` it also moved threads between nodes that were all saturated: 19,804 moves,
and 11,796 after.

With 16 threads for each core, on 8 machines, the cores are only half busy. The two runs that were stopped were still slow
rather than stuck, as far as we can tell: they had used 12,000 and 16,000 CPU-seconds and went on committing checkpoints, and the
next run finished. We suspect that woken threads keep their pages while they wait for a core. Giving waiting threads a short
scheduler slice, so that they might run sooner, made it worse: after 482 s its first node had used 1,210 of the 1,900 or so CPU-seconds that were its share.

At `3d48032`, all fifteen real commands also gave their native answers at the listed sizes on two nodes with default options.

## The next ideas, at the time

1. Page-align large blocks, which needs `memalign` and so a way to import a symbol that the program does not.
2. Let a pin lapse if its thread has not run within a millisecond or so. Now a woken thread that is waiting for a core keeps its
   page from everyone.
3. Run atomic additions at the page's owner. A barrier of 1,024 threads on these machines takes 80 ms, since its page
   visits every node twice.
4. Fetch what the pointers in a page point to, for the counting phase.

## From 12.8x to 18.2x

New data (`-s 78`), on which the native run takes 1,644 s and 13,125 CPU-seconds. With 16 threads, on another machine, it took 1,865 s.
Each row is on a new set of 32 machines, and their speeds differ, so CPU time is given too.

| Commit | What changed | Time, s | CPU, s |
|---|---|--:|--:|
| `e6449b7` | [Padding on both sides](../several-nodes/keeping-blocks-apart.md); `--placement spread`. A node was lost in the first seconds, and we did not find out why | 133.5 | 16,173 |
| `cb34772` | [Lock holds](../several-nodes/lock-convoys.md); write-ahead stops at a block's tag; [scouts](../several-nodes/gathered-jobs.md); [pointers followed](../several-nodes/programs-that-gain.md) | 107.1 | 18,742 |
| `dc0e849` | A convoy is woken at once. One run had `--guest-nice 19`, and the other `--delegation never` | 95.5, 95.4 | 19,293, 18,953 |
| `9e528c9` | Defaults, on faster machines | 88.3, 90.4, 92.1 | 17,257, 17,329, 17,248 |

Of the four ideas above, the first became padding, the third [delegation](../several-nodes/delegation.md), and the fourth was built as it stood. The second was
a wrong guess: the slow runs on 8 machines came from [shared arenas](../several-nodes/keeping-blocks-apart.md#3-too-few-arenas-and-a-table-too-small-to-pad).

### Short phases on a large cluster

Partitioning and counting take about a second each when gathered, and spreading them and coming back cost up to 8 s. With a
potential of 32 the controller tried within 40 ms. Three rules now apply: a phase must have lasted 0.03 s for each node beyond
the fourth; scouts that only do no harm are followed after 1.6 s and not 0.4; and scouts that hold up an idle first node come back
after 0.1 s. The steps before correction fell from between 4 and 10 s to about 3. The price is 2.5 s before every good phase.

### What is left of the 90 s

The aim of 24x is 68.5 s.

| | s | |
|---|--:|---|
| The native CPU time, over 256 cores | 51 | |
| More CPU time than natively | 16 | The machines were 15% slower, which is half of it. See below |
| Correction, beyond its CPU time | 12 | Waiting and scouting, 2.8; copying the graph, 2.5; a ragged end, 2; the tunnels and the runtime take most of the rest |
| The other phases | 7 to 13 | Natively under 2. Gathering in the middle of the second count moves its gigabyte over one link |

- **CPU time.** On the very machine of the native run, one node with 1,024 threads used 16,401 CPU-seconds, a quarter more, with no miss
  and no padding. That may be the threads evicting each other's caches, or the machine's neighbours: at depth 10, seven runs of different kinds varied
  from 14.4 to 17.3 s with no pattern. If it is the threads, running only as many at a time as there are cores is the largest gain left.
- **The price of gathering assumes 500 MB/s.** Here it is a third of that or less. With the 2 GB heap, the second count took 14 s because
  it was gathered half way. The controller should learn the rate.
- **On few machines the first node starves its own runtime.** With 1,024 threads on 4 machines, scouts waited 10 to 15 s for pages that
  the first node had no CPU time to send. With `--guest-nice 19` they took 2 s, and a short run 61.6 s against 67.2. On 2 machines the controller kept
  giving up either way, and on 32 it made no difference. It is not the default, since a thread cannot be made less nice again, and on a shared machine it would starve.
