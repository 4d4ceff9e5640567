# The main job on 32 and 128 machines

## The questions

Each was written before its machines were started.

1. **What do Canu's overlapper and the stand-in that bins take natively,** on one machine of the kind that the cluster has, and what are their answers? Every speed-up is counted against that,
   and no other machine can give it. Two machines answer it.
2. **Which phase is furthest from its floor on 32 machines,** with 1,024 threads, checkpoints and a destroyed machine? One host has 32 cores for 256, and its links neither queue nor stall as real ones do.
3. **What do the long inputs take on one machine of 32 cores,** of the cluster's kind? The goal of overnight is counted against that. One machine answers it.
4. **Do copies from several peers, and placement that counts its price, gain on real links?** Emulated links have misled us before. 32 machines answer it, since the costs grow with their number.
5. **Do 1,024 cores gain 8 times over 32,** for a real program, for the stand-in, and with 240 GB through a destroyed machine? Does the directory serve 300,000 faults a second? Only 128 machines can say.
   The same machines, in groups of 32, then give the rehearsal's table for the release.

## An attempt that was never merged

A first build of the cures for locks, placement, misses and recovery ran once on 32 machines of 8 cores, 2 ms apart at 160 MB/s, with a checkpoint each 20 to 30 s. It then failed one test of nearly full nodes,
and was not kept. So these figures cannot be repeated. They are here because they chose what was built next.

| 1,024 threads | Took | What held it |
|---|---|---|
| `larkspur` | 151 s, 14x | `correct` took 119 s for a floor of 68, and the short phases 33 s |
| The stand-in that writes, through a destroyed machine | 324 s, 4.9x | Half of the cores were busy. The lock's page stalled for 5 s after each checkpoint. The lost machine cost 57 s, though the survivors kept 37 GB of copies |
| Canu's overlapper | Not ended at 330 s | Its critical section, which is libgomp's, passed 12 threads a second. No checkpoint was needed for that |
| An earlier stand-in that bins | Not ended at 360 s | Filling took 69 s. Draining took 204 s and moved 215 GB. Half of the time in misses was writes and frees |
| `shelves` | Filled in 17 s | Draining had not ended at 100 s |

A miss took 18 ms, of which 12.4 were in transit.

## The first run of what was kept

One run each, with a checkpoint each 30 s, on 32 machines of 8 cores, 1.7 ms apart at about 105 MB/s. The build was `4e346c94` with an early form of the cure for long queues at locks. Every answer was the native one.

| Program | Native, s | Took, s | Phases, s |
|---|--:|--:|---|
| The stand-in that bins | 1,233 | 213, 5.8x | Start and load 9; bin 33; index 38; overlaps 118, for a floor of 37 by cores and 92 by links; end 15 |
| Canu's overlapper | 1,979 | 156, 12.7x | Start 4; its serial index 40; overlaps 111, for a floor of 59 |
| The stand-in that writes, through a destroyed machine | 1,600 | 200, 8.0x | Start and load 7; partition 9; graph 38; correct 118, for a floor of 50; the rest 28 |

- **Both collapses had gone.** Canu kept all 256 cores busy through two checkpoints.
- **The destroyed machine cost 13 s until full pace,** 8 of them its silence. The survivors kept 41 GB of copies, and 1.3 GB was read.
- **One thread freeing its team's memory** took Canu's last 22 s, a trip at a time.
- **Copying the index is most of the overlaps** of the stand-in that bins: 305 GB, at the links' rate.
- **Placement** changed the layout 18 times while that binned and indexed, and [gathered the one that writes](short-phases.md#on-32-machines) just as a shuffle was ending.

A first try ran natively for 330 s on the launcher's machine while the other 32 stood idle. A new field of the benchmark's table had changed the names of the kept native runs.

## The second run, at `f2f2c431`

The same question, on fresh machines that were 1.6 to 1.9 ms apart at 106 to 120 MB/s. One run each, and every answer was the native one. No older build ran on these machines.
On others of their kind, `b4c7a0cb` took [147 s for `larkspur`, and had not finished the stand-in that writes at 330 s](where-the-time-goes.md), with checkpoints as often.

| Program | Took, s | Speed-up; target | Phases, s |
|---|--:|--:|---|
| `larkspur` | 127 | 17; 26 | Graph 12; correct 103, for a floor of 68; the rest 11 |
| The stand-in that writes | 187 | 8.6; 16 | Start and load 7; partition 4; graph 30; correct 112, for a floor of 49; second graph 17; contigs 13; end 3 |
| The stand-in that bins | 219 | 5.6; 10 | Start and load 9; bin 14; **index 68**; overlaps 126, for a floor of 37 by cores and 73 by links; end 2 |
| The same, with 6 GiB on each node | 279 | 4.4; 3 | Start and load 9; bin 59; index 46; overlaps 160; end 6 |
| Canu's overlapper, through a destroyed machine | 205 | 9.7; 22 | Start 6; its serial index 44; overlaps 152, for a floor of 61 |

Canu's ceiling is 17 times, since its index takes 57 s natively on one thread. So its target cannot be met on this input.

### What those runs asked for

| | What stands in the way | The measurement |
|--:|---|---|
| 1 | **Every node copies the whole index,** at one link's rate, and only once its threads miss | 242 GB in the overlaps of the stand-in that bins, with 80 of 256 cores busy. Canu waits 20 s for it |
| 2 | **Placement keeps trying in phases that one machine does in seconds** | 25 layouts in binning and indexing, which took 81 s for 23 natively. With no choice, on small nodes, they took 104 |
| 3 | **One thread visits what its team has left** | Canu's last 35 s. Its log says eight times that the node "copies all small blocks", and that does not help |
| 4 | **Shuffles** take 2 to 2.5 times the links' floor, and move four times the heap | 45 s of the stand-in that writes |
| 5 | **Long phases keep only 60 to 80% of the cores** | 140 to 180 threads wait for a page in `correct`. [Checkpoints are not the cause](../failures/recovery-on-128-nodes.md#what-a-checkpoint-takes-from-a-phase-that-reads) |

**A wrong guess** was that frees explained Canu's tail. [Over half of it is the program's own loads](../failures/where-a-recoverys-time-goes.md).
**Not run:** racon, minimap2, hifiasm, `standin-index`, the 242 GB heap, and 128 machines. So quiet pages have still not been timed by themselves on machines.

## Copies from many peers, on real links

32 machines, 2.0 to 2.3 ms apart at 120 to 150 MB/s, with the first forms of [those copies](../network/many-peers.md), of [placement's prices](short-phases.md) and of [the collector's batches](one-thread-after-a-team.md). One run each.
These hosts were busier than before. Fresh memory cost a machine 1.3 to 2.5 s for each GB, and shows as stolen time.

| | First node | Result |
|---|---|---|
| The stand-in that bins | Lost half of its time to its host | Stopped at 260 s. Binning and indexing, gathered, took 183 s |
| Canu | The same | Stopped at 200 s, with 860 threads at its lock |
| Canu | A healthy one | 191 s: index 62, overlaps 121, of which the last 20 are one thread's |
| The stand-in that bins | The same | Stopped at 260 s, with its last tasks running. Index 81 s. Nodes held 211 GB after 210 s |
| The same at `ba45cdd8` | The same | Stopped at 210 s, when nodes held 162 GB |

So copying rose from about 70 to 140 MB/s for each node, of a possible 325. **The whole runs did not get faster than on the earlier, quieter machines.**
A table of 3 GB reached most nodes in 20 s, but three had not got it at 50 s. Two of those were the machines with the most stolen time.
A first try at that measurement lost its output to our own `timeout`, and three minutes with it.

## 1,024 cores

[The manual](../../docs/scale.md) has the table. The native runs were on one machine of 32 cores. No run of `b4c7a0cb` was made on these machines. We left out the machine that had been slowest, and chose each first node from those with little stolen time.

**We chose Canu's input for this.** With 30-fold depth, its serial index would hold a real machine of 1,024 cores to 7.4 times one of 32. The deep input has as many bases, and 3.6 times the work.

| Run | Took, s | Phases, s |
|---|--:|---|
| Canu, at `98366f7b` | Stopped at 330 | Its lock passed five threads a second, with 15 cores computing |
| Canu, at `d5a6939c`, with another first node | 210 | Start 10; index 56; overlaps 142, for a floor of 53. Of those, 30 are copying and 30 are one thread's at the end |
| `larkspur` | 127 | Graph 7; correct 90, for a floor of 27; **the rest 31, for 0.7 natively** |
| The stand-in with 242 GB | 1,491 | Load 98; partition 23; graph 319; correct 716; partition 12; graph 176; contigs 127; end 18 |
| The directory, with 1,024 threads, for 10 s | | 22,000 misses a second. The median took 7.7 ms and the slowest 1% 0.9 s. The busiest shard had 11 times the mean |

**Canu's collapse needed a core for each thread.** libgomp then spins 300,000 times before it sleeps, and only 100 times otherwise. Every earlier run had more threads than cores, and `scripts/bench-locks` turns spinning off.
The report showed it: 64% of all waits were at the lock's word, and node 0 spent 63 ms on each stay. [The cure](../several-nodes/queues-at-a-lock.md) keeps spinners at the lock's host.

With 242 GB, the machine was destroyed during the first graph. The survivors kept 204 GB of pages and read 10 GB, and threads ran 14 s after the loss was known.

The rehearsal then ran at `d5a6939c` on four groups of 32 at once, which were 2.4 to 3.7 ms apart at 68 to 149 MB/s. Nearly all were slower than at `f2f2c431`, and we cannot say how much of that is the machines.

| Program | Took, s; at `f2f2c431` | Phases, s |
|---|--:|---|
| `larkspur` | 147; 127 | Graph 4; correct 125; the rest 19 |
| Canu, through a destroyed machine | 212; 205 | Start 4; index 49; overlaps 157. It was back at its pace after 11 s, with 73 GB of copies kept |
| The stand-in that bins | 255; 219 | Start and load 4; bin 9; **index 97**; overlaps 141; end 4 |
| The stand-in that writes, on 31 | Stopped at 215; 187 | Partition 6; **graph 68, which moved 233 GB**; correct over 139 |
| racon | Stopped at 420 | **Load 68, for 40, which moved 193 GB**; align 162; windows 71, for 8; consensus over 142 |
| minimap2 | Killed at 480, a minute after it was told to stop | It was still collecting minimizers, which takes 103 s natively. An older build gained 2.3 times on this input |

**Not run:** hifiasm, nodes that hold a third of the heap, `standin-index`, and the lock and bin benchmarks. The machines' time had run out.

## What is left, by what it cost

| | What stands in the way | The measurement |
|--:|---|---|
| 1 | **Copying what nobody will read.** [Quiet pages](../several-nodes/quiet-pages.md) are the suspect, and have never gained on a large heap. Time them by themselves, and take them out if they lose | racon's load moved 193 GB. While one thread of minimap2 ran, the nodes held 17 GB, then 4, then 20. The writing stand-in's graph moved 233 GB |
| 2 | **One thread frees a shuffle's memory,** at 5 GB a second with its copies | 115 s and 90 s of the run with 242 GB |
| 3 | **Copying a graph of 9 GB** ends with its slowest machine | 130 s and 100 s of that run |
| 4 | **Its long phase used 2.2 times the scaled native CPU time** | 486,000 CPU-seconds. A native run with a large graph would say how much is ours |
| 5 | **A gathered phase of 1,024 threads** keeps under one core useful | The index of the stand-in that bins: 81 to 122 s, for 13 |
| 6 | **Short phases after a long one stay spread** | `larkspur`'s last 31 s on 128 machines |
| 7 | **One page that is fought over** holds up a share of all threads | The directory's rate |
