# The rehearsal on 32 machines

**The question.** With 256 real cores, separate memories and links that cost CPU time, which phase of each of [the rehearsal's](rehearsal.md) programs loses the most, and to what?
One host cannot say. It has one core for each node, so it cannot show a lock taken eight times as often, and it has no room for 32 copies of a 12 GB index.
Fewer machines cannot either, since a page's tour and placement's search both grow with the nodes.

The machines are virtual, with 8 cores and 32 GiB each. They were 1.4 to 1.7 ms apart, with 180 MB/s for a connection and disks of 350 to 430 MB/s. Their speeds differ, and one lost a third of its time to its host.
Every figure is from one run, with seed 8108 and 1,024 threads. The launcher ran on the first node.

## Natively

With 8 threads on one machine. We tried no other count.

| Program | Time, s | CPU, s | Peak, GB | Core-hours for each GB |
|---|--:|--:|--:|--:|
| The stand-in's `larkspur` | 1,947 | 15,455 | 1.0 | 4.1 |
| The stand-in that writes | 1,628 | 12,881 | 12.6 | 0.28 |
| minimap2's overlaps | 1,128 | 8,324 | 24.1 | 0.10 |
| racon | 1,866 | 14,521 | 13.6 | 0.30 |
| hifiasm | 1,837 | 13,537 | 9.5 | 0.39 |

## The first try: no run finished

At `012e708a` and `5e47d87e`, with the first visits turned on, and before the new placement and checkpoints.

| Run | What it showed |
|---|---|
| The stand-in, spread, stopped at 260 s | `correct` kept 14 of 256 cores busy. Its three mutexes, its jump slots and a `FILE *` that never changes lie in one page, and most waits were plain loads of that pointer. The same page made `load` take 17 s (0.9 natively) and `graph` 42 s (10) |
| racon, spread, stopped at 240 s | 0.1 cores busy. Its pool has a queue for each thread, and an idle worker tries all 1,024 locks in turn, so the workers starve the one thread that fills them |
| minimap2, spread, stopped at 220 s | Its pipeline's three stages were on three nodes, and it had not built a fifth of its index. We should have foreseen that |
| minimap2, default placement, stopped at 330 s | Gathered, its index took 146 s to collect (95 natively), and over 170 s to sort (9.5). 976 threads slept on our allocator's locks |

**A wrong guess:** that those locks were the cause. On one host without checkpoints, a smaller sort took only 1.7 times as long as natively. A checkpoint of that one node's 15 GB had begun just then, and had not committed two minutes later.

## The second try

**The question.** With default options, and with visits, the new placement, chained copies and the new checkpoints: do those causes go, and what comes next?

At `bd234b66`, on new machines 1.5 to 1.9 ms apart, with 130 to 150 MB/s for a connection. `larkspur` took 97 s, which is 20x, with 212 cores busy in `correct`.
The stand-in that writes took 232 s, which is 7.0x. Both gave the native answer.

| Phase | Time, s | Natively | Busy cores | Moved, GB | What held it |
|---|--:|--:|--:|--:|---|
| start, load, partition | 11 | 14 | | 5 | |
| graph | 38 | 10 | 0.7 | 97 | A shuffle of 17 million slices of 900 bytes, each of which moves a page |
| correct | 113 | 1,590 | 148 | 59 | No longer a lock. Placement gathered just as the shuffle ended, and spread again 17 s later |
| partition and graph again | 34 | 10 | 1 | 93 | The shuffle |
| contigs, and the end | 36 | 4.5 | 1.4 | 57 | The graph was copied to every node for 4 s of work, and then the job was gathered |

**Visits made the shuffle move more: 97 GB, against 37.** Our explanation, by arithmetic and not by a trace: while the queue's lock toured, a node's threads took neighbouring partitions, whose slices share pages. Visits interleave the nodes.

Two runs were stopped, and each showed faults that one host had not:

- **racon** had done a tenth of `align` after 220 s. Some 600 threads slept on the lock of the main thread's heap in our allocator. Its inbox was full, so each thread that freed a block did the owner's work, a miss at a time.
- **minimap2**, at `53c73d85`, was still building its index after 270 s. Two idle nodes answered 22 and 45 ms late, and were drained as slow, which stopped the job for 20 s each time.
  The new rule for a lone thread then sent one stage to an empty node, though the heap fitted, and the layout changed 20 times in 90 s.

## The third try

**The question.** Are those faults gone, and what do all five programs reach? Then: does a checkpoint of 240 GB commit, and how near to what the links and disks allow?

At `35b720e7`, on new machines 1.2 ms apart, with 190 MB/s for a connection and disks of 390 MB/s.

**The stand-in that writes took 197 s, which is 8.2x**, with the native answer, one layout and 1,630 moves. `correct` took 97 s on 176 cores, the two shuffles 62 s, `contigs` 14 s and the end 11 s.

**minimap2 was stopped at 370 s, before its first overlap.** Natively it gets there in 107 s. No node was drained, and the layout changed once.

| Phase | Time, s | Natively | What held it |
|---|--:|--:|---|
| minimizers | 216 | 95 | It was gathered, with two checkpoints of one node's growing heap. We have not told those apart from first touches |
| sort | 91 | 9.5 | It was spread on six nodes, and fetched every bucket from the first |
| statistics | over 60 | 2.5 | One thread then read the index back, a miss at a time, and the job was not gathered |

**racon was stopped at 200 s**, still in `align`, with 20 to 40 cores busy when we looked. The arena's lock had gone from its waits. What is left is idle workers trying all the queues' locks, and the page of the main thread's inbox.
We did not run hifiasm, whose index is built much as minimap2's is.

### 243 GB

`lean`, with automatic placement, the launcher on a further machine, and one checkpoint, ordered after `partition`. **It gave the right answer after 919 s**, having gone back to that checkpoint twice.

| | Seconds |
|---|--:|
| Loading 29 GB of reads, all through the first node | 74 |
| partition | 47 |
| The checkpoint, while `graph` ran: 215 GB, or 120 after packing, stored twice. Threads paused for 0.2 s | 96 |
| What the disks need for that: if shared evenly; the fullest, with 13 GB | 19; 34 |
| The longer recovery, from when the loss was known until threads ran | 39 |
| From the last recovery to the end: graph 86, correct 93, partition 10, graph 78, contigs 44, write 29, exit 11 | 352 |

The runtime put the checkpoint's cost at all 96 s, though `graph` was nearly over by then: it takes 86 s by itself. So that figure is too high, and `auto` would have waited half an hour for the next.
Without any loss the same phases add up to about 480 s. The first node held 25 GB where most held 5 to 10, which is why its disk had the most to write.

**Two healthy nodes were taken for lost.** We destroyed one machine. Another was blamed for 8 s of silence at about that time, and a third five minutes later.
Both came at the end of a `graph`, when the program frees 200 GB. We then sampled every thread of every node each second, and the third such moment passed without a loss.
In it, some machines lost a quarter to a third of their time to their hosts, and threads queued in the kernel behind `madvise` and `mprotect`. So the cause may be ours or the hosts'. It is not found.

## The fourth try

**The questions.** Why does a node fall silent while the job frees its heap? Four machines with 7.5 GB each can show that, and one host cannot, since its memory is not virtual in the same way.
Then, on 32: what do lists of pages, lent lines, the finished visits and the new placement gain? The native runs are made again first, for their answers.

### The silent nodes

We used two machines, not four. **A wrong guess:** that a virtual machine stalls while it gives freed memory back to its host. A native program filled and freed 24 GB twice, and
a packet sent every 10 ms was never 150 ms late. `lean` with 20 GB on those two showed no silence either.

Reading the code found a way: before each heartbeat, its thread took the thread table's lock and `malloc`'s. Their holders make threads and grow arenas, and so queue in the kernel behind `madvise`.
A heartbeat now waits 50 ms for those figures, and otherwise repeats the last. **That this was the cause is not proven.** No healthy node was lost in the run below, which freed its heap three times.
A process beside each node watched for gaps of 1.5 s in its own clock and in packets from a neighbour, and saw none.

### On 32 machines

They were 1.4 to 1.7 ms apart. `doctor` measured 75 MB/s for a connection, and a node took in up to 190. The native runs are in [results/native](../../results/native), ready for `--reuse`:
`larkspur` 2,184 s, the stand-in that writes 1,600, minimap2 1,145, racon 1,947 and hifiasm 1,710.

| Run | At | Result | What held it |
|---|---|---|---|
| The stand-in that writes | `26008864` | 147 s, 10.9x | Each shuffle took 18 s and moved 33 GB, where it had moved 95. `correct` took 89 s on 194 cores, and `contigs` 11 s, copying the graph |
| `larkspur` | `26008864` | 95.5 s | 9 s and four layouts before `correct`, which kept 227 cores busy. That is 22.9x, but 20.4x against the earlier native run |
| minimap2, stopped at 320 s | `26008864` | No overlap yet | It collected in 129 s with no checkpoint, where two had made that 216. Its sort was still spread, and took 63 s (18). Copying the index took 85 s. Then 400 threads waited at its stealers' counters |
| racon, stopped at 240 and 160 s | `26008864`, `1aa21817` | 11 cores busy | Idle workers swept its queues, and its producer starved |
| hifiasm, stopped at 300 s | `1aa21817` | Behind the native run | It stayed gathered, rightly, but counted in 166 s (100). Each batch makes 1,024 brief threads |
| `count` with 64 GiB | `1aa21817` | 10.3 million updates a second | Its first 12 s of 30 passed before lines were lent |
| `shuffle`, spread | `1aa21817`, `a63f8f37` | 26.6 s, then 20.6 | Packets. The second has paced messages |
| `bins` with 100 GB, without lines or checkpoints, stopped at 120 s | `a63f8f37` | 26 GB made | Spread, it kept no core useful, so it was gathered again |
| `output rounds 1024 200 20`, stopped at 30 s | `a63f8f37` | 50 to 80 cores busy | Its mutex |

**`lean` with 242 GB took 451 s**, at `a63f8f37` with `--lines never`, with a machine destroyed as soon as the checkpoint had committed. The answer was right.

| | Seconds | In the third try |
|---|--:|--:|
| load, still all on the first node; partition | 71; 48 | 74; 47 |
| The checkpoint of 120 GB packed, while `graph` ran | 64 | 96 |
| From the loss until threads ran; of that, once it was known | 39; 29 | ; 39 |
| graph; correct; partition; graph | 49; 74; 12; 48 | 86; 93; 10; 78 |
| contigs; write | 37; 2 | 44; 29 |

### When the first checkpoint comes

It used to come after a minute, whatever it would cost. minimap2 then has 12 GB on one node, which takes that node's link for over a minute.
The interval is now at least 40 s for each GB by which the fullest node has grown, which is 5% at 500 MB/s, and this guess is capped at ten minutes.
The price is that a failure in those minutes starts the job again. **None of the rehearsal's runs above lasted until its first automatic checkpoint, but for the two of the stand-in.**

We left the reported cost of a checkpoint as it is: the most that any node lost. It is too high when other nodes take up that node's work, but at worst that puts half an hour of a night at risk.

## The fifth try

**The question.** With the cures for racon's pool, minimap2's sort and counters, `bins`, and loading through many nodes: do those programs finish, and what does 240 GB take with default options?

New machines, 1.6 to 2.1 ms apart, with about 72 MB/s for a connection. `--lines auto` was still the default. Every run that ended gave the right answer.

| Run | At | Time, s | Phases, in seconds, and what held them |
|---|---|--:|---|
| `larkspur` | `b43d731d` | 98 | 6 before `correct`, 84 in it on 224 cores, and 7 after |
| The stand-in that writes | `b43d731d` | stopped at 200 | `contigs` took its graph for a table, and had borrowed lines for 55 s |
| The same | `bafc5c4a` | 153 | load 5, graph 20, correct 89 on 192 cores, graph 18, contigs 14 |
| minimap2 | `b43d731d` | 503 | minimizers 134, sort 46, statistics 62, overlap 260. The sort was spread again, so one thread fetched the index back. Copying it out took 75 |
| racon | `b43d731d` | 509 | load 54, align 88, **windows 147 (8 natively)**, consensus 206, end 15. About 85 of consensus came after the workers had finished |
| racon | `bafc5c4a` | stopped at 470 | align 126, windows 162. Its workers had just finished |
| `count` with 64 GiB, for 30 s | `bafc5c4a` | 42 | 44,000 updates a second: moving its pages home took nearly the whole run. We do not know why |
| The same for 100 s, with a machine destroyed | `bafc5c4a` | 115 | 9.3 million a second. Its pages were home within 20 s |
| `lean` with 243 GB, with a machine destroyed | `bafc5c4a` | 470 | load 71, partition 46, the checkpoint 83, the loss 18, graph 48, correct 90, partition 13, graph 52, contigs 37. It lent no line, and no healthy node was lost |

**Two cures gained nothing here.** Whole extents for a serial stretch (`07884581`, `0d1818b0`) had made a model of racon's `windows` three times as fast, but the real one was no quicker.
Its thread waits at `racon+0x1c05d` while the nodes' memory falls by 40 MB a second, so it seems to be taking back pages of which idle nodes have copies.
And spreading the readers did not shorten `load`, which the launcher's one link bounds. It did even out the heap, and that recovery took 9 s in place of 29.

hifiasm was not run to its end, nor `bins` again. `scripts/bench-paths directory` failed to start, since we had not started its server.

## The sixth try

**The questions.** Why does the stand-in's `correct` take a third more CPU time than natively: is it us, or 32 busy machines on shared hosts? And what holds its short phases, which use under 4 cores?
One host has neither those hosts nor their links.

At `bdc411c0` the stand-in that writes took 146 s, of which `correct` took 83. We timed that phase by how fast its output grew, for 20 to 35 s, on all the machines at once.

| | Its whole time at that rate |
|---|--:|
| Natively, on each of the 32 | 1,260 to 2,400 s; 50 s for all together |
| On one node, with 8 threads; six machines | 0.82 to 1.06 of the same machine's native time |
| Spread on two nodes of one machine, with 32 threads; six machines | 1.01 to 1.27 |

**So it was us.** 95% of its samples were in translated code, since it calls `memset` through a jump slot in a split page. Its hottest loads had been given checks while the array of shards was split, and kept them once it was whole.
The shuffles moved only 30 to 60 MB/s a node, in 13,000 packets a second, with half of the cores idle. Copying the graph filled the links, at over 200 MB/s.
A store that guesses too far takes pages of the graph from every node, and then all threads wait for 10 ms. We put that at 1% and left it.

## The seventh try

**The questions.** What does `correct` gain without its old checks? Do racon's serial stretches shrink, and do hifiasm and `bins` finish? How many misses a second can the cluster serve, beside bare messages?

**These machines were an older kind.** Nine of them ran `correct` natively at a rate that gives 1,860 to 3,010 s, which is 1.6 times as long as the last cluster's. So their times cannot be set beside the kept native runs,
and the gain from dropping old checks could not be told. On one Intel host, with a graph that fits the cache, it was 2%.

| Run, at about `a4640b46` | Result | What held it |
|---|---|---|
| The stand-in that writes | 227 s | correct 138, of which 20 with most threads waiting, during its first checkpoint |
| racon | 410 s | load 67, align 138 in eight layouts, windows 34 (it was 147), consensus 155, end 16 |
| hifiasm, stopped at 1,100 s | In its second correction | Counting took 200 s and each index 250, on one node, where natively they take 100 and 58. The first correction kept 240 cores busy for 40 s, and took 274 in all |
| `bins`, stopped at 120 s | 25 GB made | Spread, its threads fought over parts for 30 s, and it was gathered |
| `bench-paths directory` | 35,000 misses a second | Bare single messages reached 95,000. The slowest 1% took 309 ms |

**A wrong guess:** that the stand-in waited because the shuffle had hidden part of its graph from the survey. With a cure for that (`f3709ded`, taken out again), the same waits came during the first checkpoint, and the shuffle moved 45 GB in place of 27.
That run lost a machine near the end, which we had not destroyed. It went on from its checkpoint on 31, and was stopped at our limit.

## The eighth try

**The question,** which was written here only after the machines had started. What does the final code reach on each target, and what do `659e4096` and `49ee6da` take on the same machines?

The machines were of the faster kind again: 27 of them ran `correct` natively at rates that give 1,190 to 2,550 s, with a median of 1,610. [The figures](../../docs/scale.md) are in the manual.

| Run | Phases, in seconds |
|---|---|
| `larkspur` | 8 before `correct`, 86 in it on 224 cores, and 6 after |
| The stand-in that writes | graph 19, correct 87, graph 13, contigs 10 |
| racon | load 50, align 140 in eleven layouts, windows 35, consensus 182, end 23 |
| minimap2, stopped at 520 s | minimizers 177, sort 57, statistics 24, and overlap unfinished after moving 410 GB |
| `lean` with 242 GB | load 48, partition 32, graph with the checkpoint and the loss 131, correct 86, partition 11, graph 44, contigs 46 |

**Dropping old checks gained nothing that we can show:** `correct` took 87 and 88 s, against 83 and 89 before. So the cost may be translation itself, and not its checks.
Time ran out before `659e4096`, `49ee6da`, `bins` and `count` had their turns.

A thread that forked during a [stay](../several-nodes/in-person.md) hung, which the gate's `churn::fork` found. A stay that is over serves no faults, and a forked child cannot go home. The stay now ends there.

## What to do next, by what it costs

1. The rate of misses, which has fallen, and which bounds the projected night.
2. A gathered node with many threads leaves half of its cores idle: hifiasm's indexes.
3. racon's tiny tasks, which are spread and gathered again and again, and its workers' first reads of their input.
4. Jump slots in a split page, which keep threads in translated code.
5. Copy a table while it is being built: the stand-in waits twice for its graph, and minimap2 for its index.
