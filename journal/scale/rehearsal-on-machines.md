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
