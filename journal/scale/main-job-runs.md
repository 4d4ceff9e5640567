# The main job's rehearsal on 32 machines

## The questions

Each was written before its machines were started.

1. **What do Canu's overlapper and the stand-in that bins take natively,** on one machine of the kind that the cluster has, and what are their answers? Every speed-up is counted against that,
   and no other machine can give it. Two machines answer it.
2. **Which phase is furthest from its floor on 32 machines,** with 1,024 threads, checkpoints and a destroyed machine? One host has 32 cores for 256, and its links neither queue nor stall as real ones do.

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
