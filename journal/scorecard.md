# The scorecard: our figures against our targets

We set targets for the new pager and for real programs. This page says which were met, on one host of 32 cores and then on separate machines. Most were
not. [results/speed.tsv](../results/speed.tsv) has the runs, and [Speed](../docs/speed.md) says how they were made.

The runs fall short of the plan in three ways. The inputs took 5 to 31 s natively, and not a minute. Native runs had one thread for
each core, and no better count was sought, which can only flatter us. And the figures come from two commits, which are marked
A (`64b35d1`) and B (`4879481`). Unless it says otherwise, each figure is the median of three runs that alternated with native ones. Every answer was right.

## Speed-up on four nodes, over 8 native cores

"Before" is the figure from which the target was set, on other inputs. The slow link has a round trip of 1 ms and 200 MB/s.

| Program | Commit | Before | Target | Measured | Slow link: target | Measured | Verdict |
|---|---|--:|--:|--:|--:|--:|---|
| racon | A | 0.8 | 3.0 | 1.78 | 2.5 | 1.19 | missed |
| `minimap2 -c` | A | 1.0 | 3.0 | 1.08 | 2.0 | 0.95 | missed |
| wtpoa-cns | A | 1.0 | 2.5 | 1.25 | 1.5 | 0.82 | missed |
| SKESA | B | 0.9 | 1.8 | 0.60 | 1.5 | 0.71 | missed, and worse than before |
| bwa | B | 1.1 | 1.5 | 0.91 | | 0.93 | missed, and worse than before |
| The stand-in's `lean` | B | 0.7 | 1.5 | 0.84 | | 0.57 | missed |
| Counters 8 bytes apart, no work | A | 0.7 | 3.0 | 4.0 | 3.0 | 4.1 | met; but native runs vary twofold, and one pair gave 2.3 and 2.2 |
| The same, with 20 us of work | A | 1.8 | 3.5 | 3.55 | 3.5 | 3.36 | met on loopback only |
| Tasks of 1 ms from the parent's stack | A | | 3.0 | 1.57 | | 0.73 | missed |

The last three run for 2 s each, with `--placement spread`, as does the mutex below.

## The other rows

| Case | Commit | Target | Measured | Verdict |
|---|---|---|---|---|
| The stand-in on four nodes | B | no worse | 5.6 s (5.5–6.0); `49ee6da` took 6.7 (6.5–6.8) | met |
| xz on four nodes | B | no worse | 7.8 s (7.4–8.9); `49ee6da` took 7.5 (7.0–8.5) | within the noise |
| The stand-in, `--consistency sequential`, 32 nodes of one core | B | 75% of native | 64% (59–66); it was 49% | missed |
| One mutex | A | half the operations of 8 cores | 1.32x; it was 2.05x | met, but worse |
| One mutex, slow link | A | the same | 0.33x (0.32–0.63); it was 1.29x | **missed, and met before** |
| One mutex, either link | A | under 1,000 transfers a second; no wait over 1 s | at most 1,872 in 2 s; 0.25 s | met |
| One node | B | 1.05x the native time on average | 1.00x over four programs, side by side on cores of their own; SKESA 1.08x | met for those |
| Other workloads on four nodes, against 32 threads on 8 cores; **one run each** | B | none over 1.15x the native time | bowtie2 0.61x; MEGAHIT's `read2sdbg` 1.28x; wtdbg2 1.43x; SOAPdenovo2 1.44x; ABySS 1.44x; pigz 1.53x | missed |
| A miss in racon, loopback: median; 99th percentile | A | 200 us; 2 ms | 441 us; 5.0 ms | missed |
| The same in minimap2 | A | 200 us; 2 ms | 551 us; 5.3 ms | missed |
| The report's estimate for racon: loopback; slow link | A | within 25% | 2.7x for 1.78x; 2.1x for 1.19x | missed |
| The same for minimap2 | A | within 25% | 2.4x for 1.08x; 1.7x for 0.95x | missed |

The estimates came from the last loopback run of each program. In that run minimap2 used 550 s of CPU time and racon 396 s, where
8 native cores can have spent at most about 240 s and 250 s. The estimate takes all of that for useful work, which is probably why it is so
high. We did not find out how much of the extra time is checked code, spinning, or cores that slow each other down.

## Not run

- The other workloads on the slow link; and on either link Flye, Shasta, minimap2's overlaps, MEGAHIT's `assemble`, BCALM, Minia, KMC and zstd.
- One node, for all but four programs; the stand-in and xz on the slow link; anything at `74c9edc`; the MPI assemblers.
- The 90-minute run with faults, 1,000 machines, and the store to 500 sharers.

## The pager

At `b416a9a` or in the 75 minutes before it, alternated three times with `49ee6da`. "One host" is an AMD virtual machine of 32 cores, whose other tenants were at times busy. The machines are those
of [Scale](../docs/scale.md), but with 4 cores each. The barrier and the main job were timed apart. [Another page](pager-targets-missed.md) has each bottleneck, and what was tried against it.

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
| A miss in racon and minimap2 on four nodes: median | 200 us | 199 and 229 us, with nodes mostly idle | 475 and 763 us | [missed](stray-ticks.md) |
| The same: 99th percentile | 2 ms | 16 and 39 ms | 8.1 and 5.5 ms | missed |
| The same in hifiasm, on half of a shared host, stopped after 9 s (old) or 20 s | 200 us; 2 ms | 122 us; 9.6 ms | 307 us; 4.1 ms | missed |
| The stand-in, `--consistency sequential`, 32 nodes of one core | 75% of native | 54, 51, 50% | 56, 52, 55% | missed |
| The stand-in's CPU time with 1,024 threads on one node | 1.05x native | 1.31, 1.20, 1.18x | 1.07, 1.05, 1.06x | narrowly missed |
| One mutex on the slow link, millions of operations a second | 15: half of 8 cores' | 37, 45, 44 | 5.3, 5.5, 7.9 | missed, and **worse** |
| A barrier of 1,024 threads on 32 machines, one run | 20 round trips, or about 30 ms | 43 ms | 101 ms | missed, and **worse** |
| The main job | no worse; 24x | 103.2, 100.9 s | 104.3, 100.8, 105.8 s | 2% slower, within the noise; 19 to 24x |
| One node of 8 cores, against native: racon, minimap2 and bwa, medians | no worse | 1.09, 1.06, 0.99x | 0.92, 0.93, 0.99x | met |
| xz on four nodes of 4 cores, on half of a shared host | no worse | 16.4, 15.1, 15.3 s | 12.8, 12.8, 12.8 s | met |
| The stand-in there, which takes 4.6 to 5.2 s on all 16 | no worse | 5.6, 7.0, 8.6 s | 5.7, 5.7, 10.4 s | within the noise |
| Off switches; constants in `policy` | 10; 50 | 29; 125 | 6; 78 | met; missed |
| Lines in `worker` and `policy` | fewer | 11,065 | 15,116, without `translate`, `runahead` and `allocator` | missed |

The barrier most likely lost what [delegation](delegation.md) gave it: its counter's page now tours the nodes. Delegation went because [no real program gained](subtraction.md) from it.
Sending an atomic operation to its page is still the next idea, for this and for [stores that do not wait](new-pager-on-machines.md#what-to-try-next).

## Real programs, in longer runs

| Case | Target | Measured | Verdict |
|---|---|---|---|
| hifiasm on four nodes of one host, against 86.6 s natively | 1.8 | 1.2 (72.2 and 71.7 s) | missed |
| Its second and third rounds, with their indexing | 3.0 | 1.2 (28.8 and 28.1 s, against 33.6) | missed |
| hifiasm on the slow link, one run | 1.5 | 0.97 | missed |
| racon and minimap2 on four nodes, one run each, against 42 and 44 s | 3.0 | 2.2 and 1.3 | missed |
| SKESA on eight machines | 2 | 1.98; 2.2 and 2.4 on other sets of machines | about met |
| racon, minimap2 and hifiasm on eight machines | 5, 3 and 1.8 | 1.6, 1.0 and 0.9 | missed |

## Full size

| Case | Target | Measured | Verdict |
|---|---|---|---|
| The dial at 300, with four threads for each core | 24x | 18.6x | missed |
| 240 GB with default options and a lost machine | 500 s; 70 core-seconds a GB; pauses of 200 ms | 999 s; 113; 2.4 s on older code. [A repeat](large-heaps.md#the-240-gb-run-did-not-finish) was stopped unfinished after 11 minutes, with pauses of 138 ms | missed, and perhaps **worse** |
| The runtime's memory in that run, with page tables | 3% of the heap and 32 MB a node | 7% in the repeat; it was 13%, and 5.6% before that | missed |
| `bins` with 100 GB on 32 machines | half the cores busy | Finishes in 744 s, with 9% of the cores busy and 216 GB sent. [Traced](large-heaps.md) | missed |
| racon and hifiasm on four machines, with half of the heap in each | 2x the time with no limit | racon 2.0 to 2.7x in four runs; hifiasm 1.9x in one | missed by racon |
