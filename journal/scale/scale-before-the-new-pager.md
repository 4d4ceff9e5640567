# Scale before the new pager

What had been measured on many machines by `49ee6da`; [Scale](../../docs/scale.md) has the present figures.
They were virtual, with 8 AMD EPYC cores and 32 GiB each. The round trip was 0.9 to
1.3 ms and encrypted TCP gave 168 MB/s, through tunnels that use the machines' own cores. Their speeds differ by up to a half.
Every run checked its answer. A figure is from one run unless it says otherwise.

| Case | Target | Measured | |
|---|---|---|---|
| The main job, 32 machines | 24x; at least 8x | **18.2x** (17.8 to 18.6 in three runs); 20.4x with twice the heap; 15.1x on [a worse day](#a-worse-day) | missed; above the least |
| A 240 GB heap | Finishes, commits, survives a lost machine | All three, in 848 s | met |
| Directory, 32 machines | 300,000 requests a second | 109,000; median 4.7 ms, 99th percentile 127 ms | missed |
| Directory, one host | 1,000,000 a second | 228,000; 3.1 ms and 40 ms | missed |
| The busiest shard | Twice the mean | 3.0 to 3.2 times | missed |
| A store to a page with 500 sharers | 15 round trips | About 21 on one host. Not run on separate machines | |
| A barrier of 1,024 threads, 32 machines | 20 round trips | 34 (43 ms) | missed |
| 1,000 nodes on one host | Starts in 30 s; passes; recovers | Starts in 4.5 and 7.4 s. Litmus and a 64-thread stand-in pass with migration. Recovers in 4.6 and 9.7 s | met, but 999 threads had not loaded their input after 90 s |
| 1,000 machines | The same | Not run | |
| The runtime's memory | 2% of the heap and 32 MB a node | 5.1 GB of 5.9 at 240 GB, and 8.4 GB of page tables besides. 2.1 GB of 1.1 with a 2 GB heap | met only for large heaps |
| An idle node | 1% of a core | 0.25%; 0.93% at most | met |

The causes of the misses are in the journal: [main job](main-job.md), [directory](directory-rate.md),
[barrier](../several-nodes/delegation.md), [wide writes](wide-invalidation.md), [memory](capacity.md).
The directory and barrier figures on 32 machines are from `dc0e849`, before pages went straight from writer to writer.

## The main job

![Speed-up against machines](machines.svg)

Its points are in [results/machines-49ee6da.csv](../../results/machines-49ee6da.csv).

The stand-in's `larkspur` profile has a 1.03 GB heap here, computes 3.5 core-hours for each GB, and misses 27 pages for each
CPU-second on 32 machines. Natively it takes 1,644 s with 8 threads. That was on one of the faster machines: the 32 took
15% longer on average over a short native test, and we have not corrected for that.

| Machines | 1 | 2 | 4 | 8 | 16 | 32 |
|---|--:|--:|--:|--:|--:|--:|
| Seconds | 2,065 | 1,265 | 657 | 299 | 165 | 88, 90, 92 |
| Speed-up | 0.8 | 1.3 | 2.5 | 5.5 | 10.0 | 18.2 |
| Checkpoints committed | 0 | 17 | 8 | 4 | 3 | 3 |
| Commit | `c210d9d` | `c210d9d` | `72c9498` | `72c9498` | `c210d9d` | `9e528c9` |

The runs on 4 and 8 machines had that commit's change, but not the few commits that it was merged with.

With a 2.04 GB heap it took 188 s, against 3,831 s natively on one of the *slower* machines. On the same 32 machines, the first version (`74c9edc`)
had used 964 of the 13,000 or more CPU-seconds that it needs when we stopped it at 97 s.

```sh
simreads -o g -s 78 -g 2m -c 30 -l 250 -i 600 -e 30000
standin -p larkspur -t 8 -o native.fa g_1.fq g_2.fq
tessellate run --hosts a,b,c,... --key job.key --checkpoint-every 20s --stats s.json -- \
  standin -p larkspur -t 1024 -o spread.fa g_1.fq g_2.fq
cmp native.fa spread.fa
```

**A projection, not a measurement:** a four-day job that behaves like this one would take about five hours on 32 machines of
32 cores. It would have one thread for each core, where we had four to hide each other's waits; but it also computes nearly four
times as long for each GB. We have not run on machines of that size.

Real programs are another matter. On eight of these machines, `wtpoa-cns` with 64 threads took 1.10 times (1.02 to 1.18, in three runs) as
long as natively on one. See [Speed](../../docs/speed.md).

## A worse day

The last runs, at `d3a126a`, were on 32 machines whose round trip was 2.8 ms and whose encrypted TCP gave 63 MB/s. We did not run the
older commit there, so we cannot tell how much is the machines and how much the changes since.

| | |
|---|---|
| The main job | 108.9 s, or 15.1x, with 20,857 CPU-seconds and 4 checkpoints |
| Directory | 56,600 requests a second; median 4.3 ms, 99th percentile 240 ms; busiest shard 2.8 times the mean |
| Barrier | 151 ms, or 53 round trips. Three earlier tries were stopped at 20 s, where this one took 25 |
| A store to a page with 2 sharers, and with 8 | 2.2 and 1.8 round trips |

## A 240 GB heap

The `lean` profile with 1,024 threads, on 32 machines with the launcher on another, at `c210d9d`. The benchmark spreads the
threads from the start, takes one checkpoint by hand and [turns off two guesses](capacity.md).

| | |
|---|--:|
| Heap | 242.7 GB |
| Wall time, with one machine destroyed just after the checkpoint | 848 s |
| Core-seconds for each GB | 121 |
| The same natively, with the 28.5 GB that one machine holds | 41 |
| The checkpoint | 120.5 GB, committed in 111 s |
| Its pause | 363 ms |
| From the loss until threads ran again | 8 s to notice, and 15 s to load |

```sh
scripts/bench-capacity 240G --hosts a,b,c,... --key job.key --scratch /var/tmp,/dev/shm
scripts/bench-capacity 28G --native --threads 8
```

Its answer was checked against the genome, since no one machine could give a native one: 96.3% covered, and no base wrong or misplaced.

## The other rows

```sh
scripts/bench-paths serve --no-build                                 # on the second host
scripts/bench-paths --no-build --hosts a,b,c,... --key job.key directory wide
tessellate run --hosts a,b,c,... --key job.key --placement spread -- crowd barrier 1024 60
scripts/campaign-nodes                                               # or with --hosts FILE --key job.key
```
