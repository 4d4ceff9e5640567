# The whole table on four nodes

## The problem

We had tuned five programs, and had not run the other nineteen since `659e4096`. The aims were that none falls under 0.9 times its native speed, and that none is
more than 5% slower than at that commit. **Both are missed, and we cured nothing.** This page has the evidence, for whoever goes on.

## The survey

Seconds, one run each, in turn, on a virtual machine of 32 AMD cores. Every answer was right. The native run has 8 threads on 8 cores. The others have 32 threads on four nodes of 8, with
default options. The inputs are shorter than the minute that the aim names, so trials of placement weigh more.

```sh
scripts/bench NAME --genome GENOME --seed 4101 --threads 32 --cores-per-node 8 --native-threads 8 --native-cores 8 --repeats 1 --tessellate NEW --tessellate OLD
```

| Program | Genome | Native | `bdc411c0` | `659e4096` | Speed-up | Time over `659e4096`'s |
|---|--:|--:|--:|--:|--:|--:|
| standin-larkspur | 30k | 11.5 | 5.2 | 5.3 | 2.22 | 0.99 |
| minimap2-align | 4m | 8.0 | 5.0 | 5.8 | 1.59 | 0.86 |
| racon | 1600k | 8.4 | 5.4 | 7.2 | 1.57 | 0.75 |
| xz | 7m | 17.3 | 11.2 | 6.2 | 1.54 | 1.81 |
| standin-writing | 300k | 9.0 | 6.8 | 10.0 | 1.33 | 0.68 |
| zstd | 1500k | 16.4 | 13.0 | 14.1 | 1.26 | 0.92 |
| standin-lean | 6m | 12.2 | 12.9 | 11.8 | 0.94 | 1.09 |
| wtpoa-cns | 800k | 11.0 | 12.3 | 12.8 | 0.89 | 0.96 |
| bwa | 4m | 8.1 | 9.5 | 14.5 | 0.85 | 0.66 |
| skesa | 600k | 10.6 | 13.1 | 12.6 | 0.81 | 1.04 |
| flye | 300k | 15.5 | 19.6 | 18.1 | 0.79 | 1.09 |
| megahit-read2sdbg | 3m | 10.2 | 13.0 | 11.9 | 0.79 | 1.09 |
| shasta | 1m | 31.1 | 39.2 | 35.2 | 0.79 | 1.11 |
| kmc | 12m | 5.1 | 6.6 | 6.9 | 0.77 | 0.96 |
| minimap2 | 4m | 9.0 | 11.8 | 11.3 | 0.77 | 1.04 |
| hifiasm | 1m | 8.2 | 11.1 | 11.6 | 0.74 | 0.95 |
| wtdbg2 | 2m | 8.4 | 13.3 | 11.7 | 0.63 | 1.13 |
| abyss | 2m | 7.5 | 12.0 | 13.6 | 0.62 | 0.89 |
| bowtie2 | 700k | 3.1 | 5.1 | 4.6 | 0.61 | 1.11 |
| megahit-assemble | 3m | 3.4 | 5.6 | 5.6 | 0.61 | 0.99 |
| soapdenovo2 | 800k | 8.5 | 14.0 | 13.3 | 0.60 | 1.05 |
| pigz | 20m | 8.6 | 15.8 | 17.0 | 0.54 | 0.93 |
| bcalm | 6m | 7.6 | 16.1 | 15.4 | 0.47 | 1.05 |
| minia | 6m | 7.8 | 17.7 | 19.4 | 0.44 | 0.91 |

The host took some CPU time from two groups of runs: the stand-in, SOAPdenovo2, SKESA and wtdbg2; and bowtie2, bwa, KMC and the compressors.

## What we learnt of the losses

- **xz has not regressed.** On a quiet host `c5daba42` took 6.6 and 6.3 s, and `659e4096` 6.1 and 6.4.
- **BCALM's loss is its own.** On four cores of a shared host, with 3 Mb, it natively takes 6.1 s with 4 threads and 12.7 with 32. One node with 32 takes 12.2.
- **pigz loses on one node, with cores idle.** With 32 threads on 8 cores it natively takes 8.6 s, and 69 s of CPU time. One node of those cores takes 15.7 s, and 79 s of CPU time: so about five are busy.
  hifiasm with 1,024 threads, gathered on a machine of 8 cores, kept 3.6 busy. We suspect [our scheduler](scheduling.md), and have not shown it. This is the first thing to look at, since every gathered phase may pay it.
- **A wrong guess:** a job syncs the file system at its first output, and we blamed that and the freshly made input for pigz. It took 16.1 s with that input dirty, and 15.7 after a `sync`.

## The directory's rate

Thousands of demand misses a second, one run each. The aim is 500.

| | `3d00f966` | `c5daba42`, for 4 s | Its accesses |
|---|--:|--:|--:|
| 32 nodes of 1 core | 205 | **44** | 109 |
| 8 of 4 | 119 | 128 | 156 |
| 2 of 16 | 52 | 68 | 136 |

We did not find why the first row fell. The host was quiet. [Lines](lent-lines.md) are now on by default, so the next step is to repeat it with `--lines never`.

Shares of all 32 cores, in profiles of 2 s at `bdc411c0`, with 250,000 pages:

| | Idle | Shootdowns and other interrupts between cores | Contended mutexes of ours |
|---|--:|--:|--:|
| 2 of 16 | 47% | 14% | 0.5% |
| 8 of 4, on a busy host | 17% | 26% | 0.2% |

So a large node waits more than it works. A profile of CPU time cannot say for what. We built neither state for each core nor [fewer shootdowns](../scale/service-cores.md#the-floor-is-the-shootdown).

On 32 machines 1.9 ms apart, a build near `a4640b46` made 35,000 misses a second, with a median of 6.2 ms and a 99th percentile of 309. Bare messages allowed 95,000 with one loop on each machine, and 77,000 with four.
One machine managed under a third of the median's rate even with those.
