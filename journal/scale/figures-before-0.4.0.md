# Figures on machines before 0.4.0

The manual's page on scale had these, from nine commits. [It now has one table](../../docs/scale.md).

The machines were virtual, with 8 AMD EPYC cores and 32 GiB each. A message took 0.7 to 0.9 ms each way, through tunnels that use the machines' own cores,
so **an ordinary miss took about 2.5 ms**. Their bandwidth was not measured apart; one machine sent up to 1.3 GB/s to all the others. The machines' speeds differ by
a third. Unless a section says otherwise, figures are from `5063167` or a few commits before it, with default options, and every answer was checked.

## Real programs on eight machines

Each had 64 threads, against 8 natively. The native runs were on the first of the same eight machines.

| Program | Genome | Native, s | Eight machines, s | Speed-up | At `0ad347f`, s |
|---|--:|--:|--:|--:|--:|
| SKESA | 7 Mb | 282 | 130, 132 | **2.1** | |
| racon | 8 Mb | 51.7, 47.9 | 36.1, 31.4, 28.9 | **1.6** | 31.6 |
| `minimap2 -c` | 20 Mb | 42.5, 40.2 | 36.8, 37.9, 35.8 | 1.1 | 49.7 |
| hifiasm | 10 Mb | 69.2, 77.5 | 71.0, 81.4, 77.5 | 0.95 | 84.3 |

The native runs were made earlier, and not in turn with the others. SKESA needs a run this long: one of a minute on one host [gained little](../../docs/speed.md). minimap2 and hifiasm have
short tasks, and [each still misses its input](../several-nodes/arrays-of-results.md#what-falls-short).

More machines make hifiasm slower. With 256 threads on 32 machines, the same input and one run, its phases took these seconds:

| | Loading and round 1 | Round 2 | Round 3 | Last overlaps | The rest | In all |
|---|--:|--:|--:|--:|--:|--:|
| Native, on a machine of the same kind | 36.5 | 13.3 | 15.9 | 8.9 | 1.6 | 76.2 |
| 32 machines | 32.4 | 22.1 | 23.0 | 14.4 | 3.8 | 95.7 |

## The main job

[The rehearsal has its own page](main-job-runs.md).

Threads that compute for 100 ms and then write 20 lines under one mutex, by `fprintf`, `<<` or `gzwrite`, keep 91% of the rate that they have without writing ([`sections`](../../workloads/sections.cc), 12 s each, at `420e2316`).

```sh
scripts/rehearsal --hosts a,b,c,... --key job.key --seed 8108 --native-threads 8 -- --checkpoint-every 30s
```

## How many misses a program can afford

`larkspur` misses under 100 pages for each CPU-second. [The dial](../../workloads/dial.c) computes between misses that nothing can hide, at any rate.

![Speed-up against the rate of misses](../../docs/dial.svg)

`scripts/plot lines` draws that from [results/dial.csv](../../results/dial.csv).

| Setting, in misses for each CPU-second | 30 | 300 | 3,000 | 30,000 |
|---|--:|--:|--:|--:|
| Speed-up with four threads for each core | 23.2 | 18.6 | 5.2 | 0.64 |
| With one | 21.4 | 12.7 | 3.4 | 0.75 |

These are older, single runs of 26 to 73 s, at `3bca8be` but for the 12.7. The native time is scaled from a run of 7 s on the first machine, where the real rate was three quarters of the setting.
The whole cluster served 90,000 to 105,000 misses a second at most, where bare messages in the same pattern allowed 166,000.

`scripts/bench-paths directory`, whose hottest pages are fought over, served only 35,000 misses a second at `a4640b46`, on slower machines where bare messages reached 95,000. Release 0.1.0 had served 115,000 of 210,000. Both figures count only requests for pages, which were nearly all zeroes. The benchmark now counts every wait, with full pages.

## Projections

**These are arithmetic, not measurements.** We have run no machine of more than 8 cores in a cluster. Both jobs compute 13 core-hours for each GB, and miss 300 times in each CPU-second.

| Limit, from the figures on this page | 240 GB on 32 machines of 32 cores; 96 h on one | 2 TB on 128 of 64; 406 h on one |
|---|--:|--:|
| Cores, at the 79% of native pace that `larkspur`'s long phase keeps | 3.8 h | 4.0 h |
| Misses, at the dial's 3,100 a second for each machine | 9.3 h | 20 h |
| Misses, at the directory benchmark's 1,100 | 26 h | 55 h |

So on this network misses decide. The first job would gain about 10 times if they are spread evenly, and under 4 if they crowd into few pages. A faster network should raise both rates; we have not measured one.

## A 240 GB heap

The stand-in's `lean` profile, which computes little, with 1,024 threads on 32 machines and the launcher on a further one. It took one checkpoint, near the heap's peak, and we then destroyed a machine.

| | One run, at `420e2316` |
|---|--:|
| The heap at its peak | 242 GB |
| The checkpoint, while a shuffle filled the links; its pause | 54 s; 0.2 s |
| Its size after packing. Each byte is stored twice | 120 GB |
| From when the loss was known until threads ran | 17 s |
| Wall time, going back to that checkpoint | 410 s |
| Pages sent | 1,168 GB |
| The runtime's memory; the kernel's page tables | 9.3 GB; 12.3 GB |

On busier hosts, `b4c7a0cb` took 688 s with no fault. [The journal](where-the-time-goes.md) sets each phase of that run beside its limit.

The answer was checked against the genome, since no one machine could give a native one: over 96% covered, and no base wrong or misplaced.

```sh
scripts/bench-capacity 240G --hosts a,b,c,... --key job.key --scratch /var/tmp,/dev/shm --placement auto
```

[`bins`](../../workloads/bins.c), which hands 100 GB from every thread to every other in small chunks, took 744 s with release 0.1.0. It kept 9% of the cores busy and sent 216 GB.
Its limits were [its mutexes, and then its misses](large-heaps.md). At `a4640b46`, with automatic placement, it had made only 25 GB when we stopped it after 120 s. [Its later cures](bins.md) have not been tried on machines.

## Long runs and many nodes

- **A long run with a fault every five minutes**, on eight small machines: it gave the native answer after 91 minutes and 17 faults, and its total memory, descriptors and disk were flat.
  But it halted once and was resumed by hand. [That bug is mended](../proof/ninety-minutes.md), except on NFS, and the mended code has run for only 15 minutes.
- **1,000 nodes**, on 32 machines, start in 0.3 s and pass the litmus tests. After one is killed, threads run again in 1.5 s. [We could not get 1,000 machines](a-thousand-nodes-on-machines.md).
- **16,384 threads**, with `--placement spread` on 16 nodes that share four cores, are saved in 4 s, and run again 2 s after a node is killed.
- **A store to a page that 500 nodes have read** takes 8 to 10 round trips.

These, too, are from somewhat earlier commits. At `1eb10b32`, 1,000 nodes on ten cores of one host started in 3.7 s, passed the litmus tests, and made that store in 15 ms.
The first commit that ran programs, `74c9edc`, [finished none of six small jobs in 120 s](../one-node/baseline.md#on-four-machines-much-later); the same page times two MPI assemblers.
[The scorecard](../several-nodes/scorecard.md) holds all of this against our targets.
