# The main job's rehearsal on 32 machines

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

## What to speed up next, by what it cost

| | What stands in the way | The measurement |
|--:|---|---|
| 1 | **Every node copies the whole index,** at one link's rate, and only once its threads miss | 242 GB in the overlaps of the stand-in that bins, with 80 of 256 cores busy. Canu waits 20 s for it |
| 2 | **Placement keeps trying in phases that one machine does in seconds** | 25 layouts in binning and indexing, which took 81 s for 23 natively. With no choice, on small nodes, they took 104 |
| 3 | **One thread visits what its team has left** | Canu's last 35 s. Its log says eight times that the node "copies all small blocks", and that does not help |
| 4 | **Shuffles** take 2 to 2.5 times the links' floor, and move four times the heap | 45 s of the stand-in that writes |
| 5 | **Long phases keep only 60 to 80% of the cores** | 140 to 180 threads wait for a page in `correct`. [Checkpoints are not the cause](../failures/recovery-on-128-nodes.md#what-a-checkpoint-takes-from-a-phase-that-reads) |

**A wrong guess** was that frees explained Canu's tail. [Over half of it is the program's own loads](../failures/where-a-recoverys-time-goes.md).
**Not run:** racon, minimap2, hifiasm, `standin-index`, the 242 GB heap, and 128 machines. So quiet pages have still not been timed by themselves on machines.
