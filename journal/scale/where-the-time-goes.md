# Where the main job's time goes

**The question,** written before the machines were started. With 1,024 threads and a heap of 240 GB on 32 machines, how far is each phase from what the hardware allows?
Are the machines busy, waiting for each other, or waiting for a few slow ones? One host has neither the memory nor the links, and fewer machines cannot hold the heap.

**The answer: they mostly wait, and hardly ever for a straggler.** The run took **688 s, seven times its limit of 99 s.** The program had at most 23% of the cores, the links carried a third of what they can at best,
and the disks were nearly idle. Each miss took 20 to 60 ms, on links whose round trip is about 3 ms.

## The machines

This is not the full size. No machine of over 8 cores could be had, so there were 256 cores for 1,024. And the stand-in ran its `lean` profile, since 13 core-hours for each GB would take half a day here.
So the first table has all of the main job's movement of data, and the second has its long computing phase on a small heap.

They were 32 virtual machines with 8 AMD EPYC cores and 32 GiB, and a further one for the launcher and the input. The binary was `b4c7a0cb`. There is one run of each program.

| Measured just before | Least | Median | Most | All together |
|---|--:|--:|--:|--:|
| Bare TCP taken in, while all send to all, MB/s | 105 | 325 | 506 | 10,300 |
| A synced write, MB/s | 255 | 335 | 474 | 11,100 |
| `lean` with 3.7 GB, natively on 8 threads, s | 12.1 | 15.1 | 27.9 | |
| Time stolen by the host, over all three runs | 1% | 10% | 37% | |

These hosts were busier than in [the earlier tries](rehearsal-on-machines.md), where the same heap took 410 to 470 s. Messages pass through tunnels that use the machines' own cores.

## 242 GB

```sh
scripts/bench-capacity 240G --hosts ... --key job.key --scratch /var/tmp,/dev/shm --placement auto --seed 5101
```

One checkpoint was ordered after `partition`, and no fault was made. The contigs matched the genome: 96.4% covered, and no base wrong. It computed 0.02 core-hours for each GB, and missed 360 times for each CPU-second.
A miss took **15 ms typically, and 258 ms for the slowest 1%**; the worst took 8.9 s.

| Phase | s | Limit, s | Over it | How the limit was counted |
|---|--:|--:|--:|---|
| start | 12 | 0 | | It overlapped the end of the native trials above |
| load | 73 | 32 | 2.3 | 13 GB of packed input over the launcher's link, at its best second, 408 MB/s |
| partition | 52 | 4.6 | 11 | The native trials, scaled by bases, on all machines at once |
| graph, with the checkpoint | 117 | 22 | 5.3 | 108 GB of packed k-mers and one copy of 120 GB over the links. The disks need as long |
| correct | 133 | 15 | 9 | The native trials. A copy of the graph, 2.7 GB for each machine, needs 8 s beside that |
| partition 2 | 28 | 2.7 | 10 | The native trials |
| graph 2 | 178 | 14 | 13 | 143 GB of packed k-mers over the links |
| contigs | 85 | 9 | 9 | A copy of the graph for each machine |
| write, and the exit | 10 | 0 | | |
| **In all** | **688** | **99** | **7.0** | One machine, if it had the memory, would take about 890 s by the same scaling |

The limits are low, since a small heap suits the caches better, and since they let work follow each machine's speed.

| Phase | s | Finished, s: half; 90%; last | Cores, %: program; runtime; other; stolen; idle | Taken in, MB/s: mean; most | Disks busy, % | Threads waiting for | Misses a second; ms each | The last machine, against the median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start* | 11.9 | 0; 0; 12 | 0; 0; 6; 2; 92 | 0; 1 | 0 | 133 threads, 10 a call | 0; 0 | machine 0: a call; most CPU, most misses, 1% stolen |
| load | 73.5 | 71; 71; 71 | 0; 5; 3; 9; 84 | 7; 88 | 0 | 741 a call, 213 threads | 2,685; 21 | machine 28: a call; 0.7x CPU, 0.9x misses, 17% stolen |
| partition | 52.0 | 52; 52; 52 | 4; 18; 6; 18; 54 | 13; 38 | 0 | 395 threads, 373 a page | 11,218; 34 | machine 14: a fought page; 1.0x CPU, 1.0x misses, 12% stolen |
| graph | 117.3 | 114; 115; 117 | 3; 24; 11; 17; 45 | 75; 93 | 5 | 755 a page, 113 runtime | 15,899; 48 | machine 8: checkpoint; 0.9x CPU, 0.7x misses, 33% stolen |
| correct | 133.0 | 131; 131; 131 | 23; 15; 9; 10; 43 | 46; 51 | 2 | 444 a page, 65 threads | 9,748; 50 | machine 0: a lock; 1.0x CPU, 0.7x misses, 8% stolen |
| partition 2 | 27.8 | 23; 25; 27 | 7; 22; 11; 15; 45 | 26; 41 | 1 | 682 a page, 261 threads | 24,995; 28 | machine 5: computing; 0.3x CPU, 0.1x misses, 65% stolen |
| graph 2 | 177.8 | 175; 176; 176 | 1; 17; 11; 14; 57 | 70; 94 | 9 | 562 a page, 151 checkpoint | 10,920; 53 | machine 28: runtime; 0.3x CPU, 0.2x misses, 11% stolen |
| contigs | 84.9 | 41; 44; 83 | 3; 22; 14; 15; 46 | 114; 140 | 1 | 835 a page, 88 a fought page | 15,678; 59 | machine 18: a page; 0.1x CPU, 0.6x misses, 53% stolen |
| write | 2.8 | 3; 3; 3 | 0; 2; 2; 5; 91 | 1; 37 | 1 | 927 threads, 53 a fought page | 1,124; 71 | machine 0: a page; most CPU, 1.0x misses, 13% stolen |

- A machine has *finished* once its threads have had 99% of their time at work in that phase. The columns after that cover the time until 90% had finished, or with `*` the whole phase.
- *Program* is the CPU time that the runtime counts as useful, and *runtime* the rest of our processes'. *Other* is mostly the tunnels, and so sending.
- *Threads waiting for* gives average numbers of threads. *Threads* means a barrier, a join or a condition variable.
- The last column names what that machine's threads mostly did at the end.

**Why the last were last.** Only `contigs` has a tail: 90% had finished after 44 s, and the last after 83. That machine lost 53% of its time to its host, and was still waiting for pages.
Elsewhere the tail is under 3 s, since the stand-in's queue evens the work out.

**Two slow machines were tried without, and that cost far more than they did.** Each try stopped the job, took a checkpoint, and loaded everything again.
The first took about 25 s of `correct`, and the graph was then copied anew. The second came at the heap's peak: it saved 184 GB and took about 110 s of `graph 2`.
It also took back the machine that the first had left out. Both ended with "that is quicker".

## The long phase: `larkspur`, with 2 GB

With default options it took **147 s, for a limit of 68**: 17,290 native CPU-seconds over 256 cores. That is 15 times [one machine](../../results/native), though the native run was on a quieter one. The answer was the native one.
It computes 4.6 core-hours for each GB of its native heap, and missed 37 times for each CPU-second. A miss took 10 ms typically, and 224 ms for the slowest 1%.

| Phase | s | Finished, s: half; 90%; last | Cores, %: program; runtime; other; stolen; idle | Taken in, MB/s: mean; most | Disks busy, % | Threads waiting for | Misses a second; ms each | The last machine, against the median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start* | 6.6 | 0; 0; 7 | 0; 0; 1; 1; 98 | 0; 2 | 0 | 346 threads, 4 a call | 0; 0 | machine 0: a call; most CPU, most misses, 2% stolen |
| graph | 9.7 | 10; 10; 10 | 0; 8; 6; 13; 73 | 4; 6 | 0 | 455 threads, 217 a page | 5,568; 59 | machine 15: a fought page; most CPU, 0.6x misses, 43% stolen |
| correct | 113.1 | 110; 110; 111 | 80; 4; 2; 7; 8 | 2; 3 | 0 | 108 a page, 33 a fought page | 5,666; 25 | machine 8: a core; 1.0x CPU, 0.8x misses, 6% stolen |
| graph 2 | 4.2 | 4; 4; 4 | 0; 11; 7; 11; 70 | 9; 17 | 1 | 701 threads, 240 a page | 12,705; 23 | machine 0: a page; most CPU, 1.6x misses, 14% stolen |
| contigs | 8.6 | 9; 9; 9 | 0; 7; 6; 9; 78 | 13; 15 | 1 | 841 threads, 129 a page | 9,914; 17 | machine 0: a fought page; 1.6x CPU, 1.1x misses, 15% stolen |

Here the machines are busy. But `correct` used 23,000 CPU-seconds for the native 17,300, and the short phases took 34 s for the native 4.

## With an output under a mutex, 13 GB, and a checkpoint every 30 s

We stopped it at 330 s, in `contigs`. Its limit is 50 s, and earlier runs with few checkpoints took 140 to 230. Its corrected reads were the native ones. A miss took 15 ms typically, and 144 ms for the slowest 1%.

| Phase | s | Finished, s: half; 90%; last | Cores, %: program; runtime; other; stolen; idle | Taken in, MB/s: mean; most | Disks busy, % | Threads waiting for | Misses a second; ms each | The last machine, against the median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start* | 5.1 | 0; 0; 5 | 0; 0; 1; 1; 98 | 0; 2 | 0 | 426 threads, 1 a call | 0; 0 | machine 0: a core; most CPU, most misses, 3% stolen |
| load* | 6.0 | 0; 0; 6 | 0; 1; 1; 1; 97 | 4; 113 | 0 | 896 a call, 108 threads | 0; 0 | machine 0: a call; most CPU, most misses, 22% stolen |
| partition | 10.3 | 10; 10; 10 | 1; 10; 5; 15; 69 | 5; 6 | 0 | 309 a page, 205 threads | 9,129; 48 | machine 2: a page; 0.7x CPU, 1.3x misses, 0% stolen |
| graph | 42.7 | 42; 42; 42 | 0; 15; 9; 24; 51 | 22; 70 | 2 | 824 a page, 110 threads | 24,270; 35 | machine 18: a page; 0.3x CPU, 0.3x misses, 56% stolen |
| correct | 214.3 | 209; 210; 212 | 42; 11; 4; 15; 28 | 7; 18 | 1 | 570 a page, 21 a fought page | 18,762; 31 | machine 17: a page; 0.4x CPU, 0.6x misses, 46% stolen |
| partition 2 | 3.1 | 3; 3; 3 | 2; 17; 10; 15; 55 | 12; 23 | 1 | 503 a page, 356 threads | 26,866; 22 | machine 2: a page; 1.1x CPU, 1.1x misses, 1% stolen |
| graph 2 | 32.7 | 32; 32; 32 | 1; 17; 11; 20; 52 | 33; 46 | 3 | 845 a page, 101 threads | 28,565; 31 | machine 18: computing; 0.2x CPU, 0.1x misses, 67% stolen |

In `correct`, over half of the threads waited for pages at any moment, with the links at 2% of their rate. Stalls of 5 s on the page of the output's lock came within 15 s of four checkpoints.

## What to speed up, by what it cost

| | What stands in the way | The measurement |
|--:|---|---|
| 1 | **A miss queues for ten round trips,** while cores and links are idle. The cluster served only 10,000 to 29,000 a second | 20 to 60 ms each in every phase, with 43 to 57% of the cores idle in the large ones. We have not shown where it queues. Stolen time may be much of it, since every node is a home |
| 2 | **Leaving out a machine loads everything again,** and a trial does not count that cost | 135 s of 688 |
| 3 | **Shuffles and copies use a quarter to a third of the links** | 70 to 114 MB/s of 325, with the runtime taking 17 to 24% of the cores. 1,042 GB of pages moved, where about 530 must |
| 4 | **A phase that only fills its own memory still waits for pages** | `partition` takes 10 times its limit, with 370 to 680 threads waiting for pages, and few bytes moving |
| 5 | **A checkpoint slows a lock for long after it** | The third table: 42% of the cores, against 80% in the second |
| 6 | **All input crosses one link** | `load`: 741 threads in calls, and the launcher sent 183 MB/s |
| 7 | A slow machine keeps its share of the last phase | 39 s of tail in `contigs` |

**Wrong guesses.** We expected the links to bound the shuffles, and slow machines to make tails in every phase. Neither is so.
And we expected a run with no fault to beat the 410 s of one that had lost a machine.
