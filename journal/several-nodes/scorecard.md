# The scorecard: our figures against our targets

We set targets for the new pager and for real programs. This page says which were met, on one host of 32 cores and then on separate machines. Most were
not. [results/speed.tsv](../../results/speed.tsv) has the runs, and [earlier speeds](earlier-speeds.md) says how they were made.

We planned three alternated runs of each program, on inputs that take a minute natively. **No program had both.** racon and minimap2 had three runs of 41 and 42 s,
SKESA two of 77 s, wtpoa-cns two of 54 s, and bwa one of 54 s. The other workloads had one run each, mostly of about ten seconds. The figures come from three commits, which are marked
B (`4879481`), C (`fc7a581`) and D (`77a9050`). The scheduler and the placement rule changed again after D, and nothing here was timed again. Every answer was right.

## Speed-up on four nodes, over 8 native cores

A figure is the median of the runs, each over the native run before it. The real programs at D had 16 threads natively: in one try on a short input, 16 beat 8 by 2 to 7%.
"Before" is the figure from which the target was set, on other inputs. The slow link has a round trip of 1 ms and 200 MB/s. The real programs' loopback runs also wrote a report.

| Program | Commit | Runs | Before | Target | Measured | Slow link: target | Measured | Verdict |
|---|---|--:|--:|--:|--:|--:|--:|---|
| racon | D | 3 | 0.8 | 3.0 | 1.81 (1.76–1.83) | 2.5 | 1.33 (1.30–1.35) | missed |
| `minimap2 -c` | D | 3 | 1.0 | 3.0 | 1.46 (1.23–1.54) | 2.0 | 1.02 (1.02–1.07) | missed |
| wtpoa-cns | D | 2 | 1.0 | 2.5 | 0.88 (0.88–0.89) | 1.5 | 0.86 (0.85–0.87) | missed, and worse than before |
| SKESA | D | 2 | 0.9 | 1.8 | 0.97 (0.95–1.00) | 1.5 | 1.04 (1.03–1.05) | missed |
| bwa | D | 1 | 1.1 | 1.5 | 1.02 | | not run | missed |
| The stand-in's `lean`, 6 s, against 8 threads | B | 3 | 0.7 | 1.5 | 0.84 | | 0.57 | missed |
| Counters 8 bytes apart, no work | D | 3 | 0.7 | 3.0 | 3.5 (2.3–7.3) | 3.0 | 2.4 (2.2–6.0) | unclear on loopback; missed on the slow link |
| The same, with 20 us of work | D | 3 | 1.8 | 3.5 | 3.78 (3.53–3.79) | 3.5 | 3.49 (3.48–3.54) | met on loopback; a hair short on the slow link |
| Tasks of 1 ms from the parent's stack | D | 3 | | 3.0 | 2.80 (2.79–3.00) | | 1.84 (1.70–1.86) | missed narrowly |

The last three run for 2 s each, with `--placement spread`, as does the mutex below. The native counters with no work varied from 129 to 359 million updates a second, and
the ratio of the two sides' medians is only 2.8.

At `64b35d1`, on shorter inputs and against 8 native threads, racon gained 1.78 and 1.19 on the two links, minimap2 1.08 and 0.95, wtpoa-cns 1.25 and 0.82, and the tasks 1.57 and 0.73.
So minimap2 and the tasks have improved, and **wtpoa-cns has lost its gain on loopback**. We did not find out whether the longer input or a change of ours is the cause.

## The other rows

| Case | Commit | Target | Measured | Verdict |
|---|---|---|---|---|
| The stand-in on four nodes | B | no worse | 5.6 s (5.5–6.0); `49ee6da` took 6.7 (6.5–6.8) | met |
| xz on four nodes | B | no worse | 7.8 s (7.4–8.9); `49ee6da` took 7.5 (7.0–8.5) | within the noise |
| The stand-in, `--consistency sequential`, 32 nodes of one core | B | 75% of native | 64% (59–66); it was 49% | missed |
| One mutex | D | half the operations of 8 cores | 0.53x (0.38–1.14); 1.32x at `64b35d1`, and 2.05x before that | barely met, and **much worse** |
| One mutex, slow link | D | the same | 0.16x (0.15–0.28); 0.33x at `64b35d1`, and 1.29x before that | **missed, and met before** |
| One mutex, either link | D | under 1,000 transfers a second; no wait over 1 s | at most 1,867 in 2 s; 0.42 s | met |
| One node | B | 1.05x the native time on average | 1.00x over four programs, side by side on cores of their own; SKESA 1.08x | met for those |
| One node, with 32 threads; one run each | C | the same | Flye 0.90x; Shasta 0.70x | met for those |
| Sixteen other workloads on four nodes, against 32 threads on 8 cores; **one run each** | C | none over 1.15x the native time | Loopback and slow link: minimap2's overlaps 1.17x and 1.26x; SOAPdenovo2 1.29 and 1.36; KMC 1.34 and 1.43; wtdbg2 1.43 and 1.51; MEGAHIT's `read2sdbg` 1.49 and 1.42; ABySS 1.57 and 1.51; BCALM 1.58 and 1.54; pigz 1.76 on both; Minia 1.85 and 2.57 | **missed by nine**; met by seven, with Flye, Shasta and bowtie2 |
| A miss in racon, loopback: median; 99th percentile | D | 200 us; 2 ms | 419 us; 3.0 ms | missed |
| The same in minimap2 | D | 200 us; 2 ms | 401 us; 5.4 ms | missed |
| The report's estimate for racon: loopback; slow link | D | within 25% | 2.17x for 1.81x; 1.51x for 1.33x | met |
| The same for minimap2 | D | within 25% | 2.10x for 1.46x; 1.61x for 1.02x | missed |
| The same for SKESA | D | within 25% | 1.36x for 0.97x; 1.19x for 1.04x | met on the slow link only |
| The same for wtpoa-cns | D | within 25% | 0.93x for 0.88x; 0.88x for 0.86x | met |
| The same for bwa, on loopback | D | within 25% | 0.92x for 1.02x | met |

The estimates came from the last loopback run of each program, without `--native`. Where they miss, it is because they take the native run to be longer than it is: 72 s for
minimap2's 42, and 110 s for SKESA's 77.

## Not run

- bwa on the slow link, and `lean` on either link, since B; the other workloads on inputs of a minute.
- One node, for all but six programs; the main job at `74c9edc`.
- 1,000 machines, which we could not get; ninety minutes on the code that has the mend for the first run's halt.

## The pager

At `b416a9a` or in the 75 minutes before it, alternated three times with `49ee6da`. "One host" is an AMD virtual machine of 32 cores, whose other tenants were at times busy. The machines are those
of [Scale](../../docs/scale.md), but with 4 cores each. The barrier and the main job were timed apart. [Another page](../scale/pager-targets-missed.md) has each bottleneck, and what was tried against it.

| Case | Target | `49ee6da` | Now | Verdict |
|---|---|---|---|---|
| A miss with every core computing, 99th percentile, in runs of 1 s | 5x the floor | 30 to 46x | 2.4 to 2.8x in three of six, and 8 to 20x in the rest; 2.1 to 2.4x on an Intel host at `5fad519` | met only in half the runs |
| The same with four threads for each core | 5x | 36 to 71x | 1.9 to 3.5x | **met** |
| An idle miss, median | no worse | 46 to 67 us | 54 to 95 us | worse |
| A migration | 360 to 430 us | 525, 557, 518 | 611, 538, 907 | missed |
| Reading in order | 80% of encrypted TCP | 58, 61, 63% | 60, 69, 51% | missed |
| The directory on one host, as 32 nodes; **one run** of 5 s | 1,000,000 a second | 253,000 accesses | 279,000 accesses; 172,000 misses in a minute on an Intel host at `5fad519` | missed |
| The directory on 32 machines, in runs of 10 s | 157,000: three quarters of bare messages' 210,000 | 159,000, 157,000 and 160,000, with prefetches | 115,000, 118,000 and 103,000 | missed, and **worse** |
| The busiest shard: one host, in that run; 32 machines | 2x the mean | 3.0x; 3.3x | 3.1x; 3.3x | missed |
| A miss in racon and minimap2 on four nodes: median | 200 us | 199 and 229 us, with nodes mostly idle | 475 and 763 us | [missed](../scale/stray-ticks.md) |
| The same: 99th percentile | 2 ms | 16 and 39 ms | 8.1 and 5.5 ms | missed |
| The same in hifiasm, on half of a shared host, stopped after 9 s (old) or 20 s | 200 us; 2 ms | 122 us; 9.6 ms | 307 us; 4.1 ms | missed |
| The stand-in, `--consistency sequential`, 32 nodes of one core | 75% of native | 54, 51, 50% | 56, 52, 55% | missed |
| The stand-in's CPU time with 1,024 threads on one node | 1.05x native | 1.31, 1.20, 1.18x | 1.07, 1.05, 1.06x | narrowly missed |
| One mutex on the slow link, millions of operations a second | 15: half of 8 cores' | 37, 45, 44 | 5.3, 5.5, 7.9 | missed, and **worse** |
| A barrier of 1,024 threads on 32 machines, one run | 20 round trips, or about 30 ms | 43 ms | 101 ms | missed, and **worse** |
| The main job | no worse; 24x | 92.6 s, one run | 91.0, 98.0, 96.6 s at `5063167` | within the noise; 16.6x, so missed |
| One node of 8 cores, against native: racon, minimap2 and bwa, medians | no worse | 1.09, 1.06, 0.99x | 0.92, 0.93, 0.99x | met |
| xz on four nodes of 4 cores, on half of a shared host | no worse | 16.4, 15.1, 15.3 s | 12.8, 12.8, 12.8 s | met |
| The stand-in there, which takes 4.6 to 5.2 s on all 16 | no worse | 5.6, 7.0, 8.6 s | 5.7, 5.7, 10.4 s | within the noise |
| Off switches; constants in `policy` | 10; 50 | 29; 125 | 6; 78 then, and 91 at `5c7a378` | met; missed |
| Lines in `worker` and `policy` | fewer | 11,065 | 15,116, without `translate`, `runahead` and `allocator` | missed |

The barrier most likely lost what [delegation](delegation.md) gave it: its counter's page now tours the nodes. Delegation went because [no real program gained](subtraction.md) from it.
[Sending its additions and loads to the owner](arrays-of-results.md#adding-at-the-owner) made it slower still. The next idea is for a node to combine its threads' additions.

## Real programs, in longer runs

| Case | Target | Measured | Verdict |
|---|---|---|---|
| hifiasm on four nodes of one host, against 86.6 s natively | 1.8 | 1.2 (72.2 and 71.7 s) | missed |
| Its second and third rounds, with their indexing | 3.0 | 1.2 (28.8 and 28.1 s, against 33.6) | missed |
| hifiasm on the slow link, one run | 1.5 | 0.97 | missed |
| SKESA on eight machines, at `5063167`, two runs | 2 | 2.1 | **met** |
| racon, minimap2 and hifiasm there, three runs each | 5, 3 and 1.8 | 1.6, 1.1 and 0.95 | missed |
| hifiasm on 32 machines, one run | | 0.8 | |

The three rows for hifiasm on one host are from before [the changes for arrays of results](arrays-of-results.md).

## Full size

| Case | Target | Measured | Verdict |
|---|---|---|---|
| The main job, with three or four checkpoints | 24x | 16.6x, with 1.36 times the native CPU time | missed |
| The dial at 300, with four threads for each core | 24x | 18.6x | missed |
| 240 GB with default options and a lost machine | 500 s; 70 core-seconds a GB; pauses of 200 ms | [1,435 s; 115; over 30 s once](../scale/large-heaps.md#a-third-run-finished), on 31 machines. It was 999 s; 113; 2.4 s | missed, and **worse** |
| The runtime's memory in that run, with page tables | 3% of the heap and 32 MB a node | 8%; it was 13%, and 5.6% before that | missed |
| `bins` with 100 GB on 32 machines | half the cores busy | Finishes in 744 s, with 9% of the cores busy and 216 GB sent. [Traced](../scale/large-heaps.md) | missed |
| racon and hifiasm on four machines, with half of the heap in each | 2x the time with no limit | racon 2.0 to 2.7x in four runs; hifiasm 1.9x in one | missed by racon |
| [A table in huge pages](../one-node/tables-in-huge-pages.md): one node; four with checkpoints | 1.05x; 1.1x | 0.87 to 0.92x; 0.77 to 0.99x, with noise of about 20% | met |
| [Ninety minutes](../proof/ninety-minutes.md) with a fault every five | the native answer; flat use | The native answer and flat totals, but it halted once, and the check of one node's disk failed | **not a pass** |
| [A store to a page with 500 sharers](../scale/a-thousand-nodes-on-machines.md), 16 to a machine | 15 round trips | 8 to 10 | met |
| 1,000 machines | passes; starts in 30 s | As 1,000 nodes on 32 machines it passes, and starts in 0.3 s | not run as asked |
