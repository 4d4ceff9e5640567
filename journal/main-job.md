# The main job on 32 machines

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

We did not run `baseline` on 32 machines. On one host it had not finished after 55 minutes ([baseline.md](baseline.md)).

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

## Next ideas, none tried

1. Page-align large blocks, which needs `memalign` and so a way to import a symbol that the program does not.
2. Let a pin lapse if its thread has not run within a millisecond or so. Now a woken thread that is waiting for a core keeps its
   page from everyone.
3. Run atomic additions at the page's owner. A barrier of 1,024 threads on these machines takes 80 ms, since its page
   visits every node twice.
4. Fetch what the pointers in a page point to, for the counting phase.
