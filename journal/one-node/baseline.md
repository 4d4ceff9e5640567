# The baseline

Later versions are measured against commit `74c9edc`. It has plain coherence: a fixed hold of 50 us,
read-ahead only within an extent, every descriptor call sent to the launcher, and threads dealt round the nodes.
The stand-in is frozen there.

All figures are from that commit, on virtual machines with 8 AMD EPYC cores and Linux 6.18, one run each, on newly seeded
data, with every answer checked against a native run. Separate machines were 0.94 ms and about 100 MB/s apart.

## The fifteen real commands, with 8 threads

```
scripts/bench real --size listed --nodes 1 --repeats 1
scripts/bench real --size small --placement spread --repeats 1 --jobs 2 --timeout 40m
```

| Program | Native, s | One node, s | Over native | Small input, spread on four nodes, s |
|---|--:|--:|--:|--:|
| soapdenovo2 | 16.65 | 33.85 | 2.03 | 10.16 |
| skesa | 20.87 | 24.71 | 1.18 | 17.79 |
| wtdbg2 | 16.49 | 18.61 | 1.13 | 34.01 |
| wtpoa-cns | 9.35 | 11.66 | 1.25 | 3.24 |
| megahit read2sdbg | 8.54 | 14.84 | 1.74 | 30.34 |
| megahit assemble | 3.56 | 3.88 | 1.09 | 2.93 |
| bcalm | 12.29 | 22.57 | 1.84 | 15.24 |
| minia | 10.98 | 31.89 | 2.90 | 19.03 |
| abyss | 14.64 | 186.93 | 12.77 | 504.27 |
| minimap2 | 10.49 | 13.01 | 1.24 | 13.26 |
| bwa | 6.51 | 16.87 | 2.59 | 1.41 |
| kmc | 4.23 | 5.28 | 1.25 | 6.44 |
| pigz | 4.40 | 4.73 | 1.08 | 0.16 |
| xz | 13.96 | 14.35 | 1.03 | 0.18 |
| zstd | 20.37 | 17.91 | 0.88 | 2.47 |

The small inputs take about two seconds or less natively, and spreading makes them up to several hundred times slower.
With `--migrate-every 20ms` as well, soapdenovo2 took 30.1 s, skesa 9.4 s and pigz 0.14 s, all right.

## The stand-in

| `scripts/bench standin-lean --placement spread --repeats 1` with | Native, s | Tessellate, s | |
|---|--:|--:|---|
| `--genome 2m --threads 1024 --nodes 32` | 7.0 | 64.4 | 32 nodes sharing 8 cores |
| `--genome 2m --nodes 4 --memory-per-node 480M` | 2.9 | 12.5 | A 1,025 MB heap; the fullest node held 464 of its 503 MB |
| `--genome 200k --threads 32 --hosts ...` | 0.3 | 3.9 | Four machines, with the nodes running as `nobody` |

## The `larkspur` profile misses far more than it was meant to

It should give at least 300 misses for each CPU-second, and not far more, with 32 threads on 32 nodes, a 1 GB heap and
`--no-read-ahead`. We assumed that misses do not depend on the depth of the search. At depth 4 there were 2.0 million,
and depth 1,000 was estimated at 6,000 CPU-seconds on a Xeon, which makes about 340.

The assumption was wrong. At depth 1,000 the run took 71 million misses in 15,549 CPU-seconds, **4,580 a second**, and was
stopped unfinished after 55 minutes. Each thread's scratch space shares a page with the end of a table that all threads read,
and the program's locks share one with its jump slots ([hot-pages.md](../several-nodes/hot-pages.md)). Those misses grow with the run
time, so no depth brings the rate down.

We left the stand-in alone, since a vendor's program would have the same layout, and removed those misses in the runtime.
[main-job.md](../scale/main-job.md) has the rate that remains.

## On four machines, much later

We ran the baseline again beside `5cac5a9`, on four virtual machines of 8 cores about 1 ms apart, with 32 threads, default options and a limit of 120 s. The native runs had 8 threads on the first of them.
Each figure is from one run, and each run that ended gave the native answer. The inputs are small, so they show little of what a long run gains.

| Seconds | Genome | Native | `5cac5a9` | `74c9edc` |
|---|--:|--:|--:|--:|
| The stand-in, `larkspur` | 60 kb | 19.0 | 7.8 | over 120 |
| `xz -3` | 15 Mb | 28.3 | 16.8 | over 120 |
| racon | 1.6 Mb | 11.1 | 10.8 | over 120 |
| `minimap2 -c` | 4 Mb | 10.4 | 11.8 | over 120 |
| SKESA | 1.5 Mb | 18.0 | 21.6 | over 120 |
| hifiasm | 1.3 Mb | 11.5 | 14.2 | over 120 |

## Assemblers that were written for a cluster

For context we gave the same reads (`simreads -g 2m -c 30 -s 1`) to SKESA and to Debian's two MPI assemblers, on two of those sets of machines. The MPI programs had 8 ranks on **one** machine,
talking over TCP on loopback. We did not run them on several, so this says what they cost for each core, and not how they scale. They are other algorithms, with settings that we did not tune.

| | Cores | Seconds | Genome covered | N50 |
|---|--:|--:|--:|--:|
| SKESA, natively | 8 | 26.3, 26.6 | 95.3% | 23,707 |
| SKESA on four machines, at `5cac5a9` | 32 | 28.6, 26.3 | The same bytes | |
| `ABYSS-P -k 63 -q3`, the MPI stage of ABySS alone | 8 | 62.1, 60.9 | 98.9% | 10,252 |
| `Ray -k 31` | 8 | over 480, both times | 94.3%, in the one that had written its contigs | 22,448 |

If ABySS gained fully from four machines it would take about 15 s, and beat SKESA under Tessellate, which gains nothing on a genome this small. Ray would still take two minutes.
