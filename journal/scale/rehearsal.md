# The rehearsal

**The problem.** Our only good figure on 32 machines was from a stand-in with a 1 GB heap and no output. An overlapper that we had not tuned for kept 18 of 256 cores busy,
and nothing that we ran regularly showed why. One number for a whole run also hides which phase to work on.

**What we built.** `scripts/rehearsal`, as a mode of the benchmark, so that inputs, native runs and the checks of answers are written once.

| Question | Options | Choice |
|---|---|---|
| Where does a phase end? | Cut the timeline where busy cores change; parse each program's own clock; watch standard error | Watch, every 10 ms, for a text in `table.toml`. The same names then mark the native run, so each phase has a native time and CPU time. Cuts by behaviour would not line up between the two |
| What is the floor? | One number; one for each resource | Three, since the largest says what to mend. The links' is for the bytes that this run moved, so a layout that moves less has a lower floor |
| How fast are links and disks? | A probe of our own; `doctor` | `doctor`'s table, which every release prints alike, so an old binary can be rehearsed too |
| A run that does not end | No figures, as for a wrong answer | Its phases are printed, marked as stopped. Those are the runs that we most need to see |

The stand-in gained `--corrected FILE`: each thread appends 256 reads at a time, about 66 KB, with `fwrite` under one mutex. Its profiles are unchanged.

## What it showed at 659e4096

One quiet host of 32 cores, as 32 nodes of one core, 1.1 ms apart; 1,024 threads; default options; one run each, stopped after 150 s. Native is 32 threads on the same cores.
No run finished, so no answer was checked.

| Program | Native, s | Phase | Its time, s | Natively | Links' floor | Busy cores | Wasted | Threads waiting |
|---|--:|---|--:|--:|--:|--:|--:|---|
| The stand-in, 2 GB | 93 | partition | 19.3 | 0.4 | 0.0 | 0.1 | 0.6 | 767 for a core, 105 for a page |
| | | graph | 14.3 | 0.6 | 0.0 | 0.3 | 0.6 | 553 for a core, 388 for others |
| | | correct | over 114 | 90.7 | 0.6 | 7.1 | 1.9 | 611 for a lock, 240 for a fought page |
| racon | 56 | align | over 150 | 14.7 | 1.2 | 0.4 | 1.5 | 859 for others, 97 for a core |
| minimap2's overlaps | 78 | minimizers | 24.7 | 8.8 | 0.4 | 0.4 | 0.6 | 2 for others |
| | | sort | 13.2 | 0.4 | 0.1 | 0.5 | 1.0 | 408 for a lock |
| | | overlap | over 118 | 67.8 | 3.6 | 12.2 | 14.2 | 328 for a core, 41 for a page |

Links and disks limit none of them. There are four different causes:

1. **The stand-in's output mutex**, as in the overlapper.
2. **Placement gathers 1,024 threads on one core** in short phases: hundreds wait for a core while 31 nodes are idle.
3. **racon's workers wait for other threads**, with 1.1 million misses and nine changes of layout. Its one queue of tasks is the likely cause; we have not traced it.
4. **minimap2 wastes more cores than it uses**, while 53 GB move: every node copies the index and the reads, and on one host the same cores do the copying.

**A wrong guess:** that a small trial would hide the placement's fault. On three nodes of one core with 96 threads, the stand-in's `correct` already ran on 0.9 cores, through ten changes of layout.

## After the hand-overs

The stand-in again, at `b305b1b9`, in the same way but left to finish: **209 s against 76 s natively**, which is 36% of native, with the native answer. One run.

| Phase | Time, s | Natively | Busy cores | Wasted | Threads waiting |
|---|--:|--:|--:|--:|---|
| partition | 3.6 | 0.2 | 0.5 | 0.4 | 842 for a core |
| graph | 16.1 | 0.5 | 0.2 | 5.8 | 370 for a core, 295 for a page |
| correct | 167.7 | 74.5 | 15.8 | 2.2 | 439 for a lock, 330 for a core, 189 for a fought page |
| The other six | 21.6 | 0.8 | | | |

[Prompt hand-overs](../several-nodes/hand-overs.md) took `correct` from 7 busy cores to 16. Locks still hold 439 threads. The phase has three mutexes (the queue's, the output's and the
progress counters'), and we have not traced which. The short phases take 41 s for 1.5 s of native time, mostly to placement and first copies.

Beside `659e4096` on four nodes of 8 cores, in turn, three runs each on `quick` inputs, no program lost:

| Seconds: median (range) | `659e4096` | `b305b1b9` |
|---|--:|--:|
| `standin-lean` | 4.43 (4.39-4.53) | 4.23 (4.21-4.62) |
| The same, spread | 8.33 (8.29-9.26) | 7.85 (7.54-8.13) |
| SKESA | 13.27 (12.92-13.90) | 12.92 (12.77-13.21) |
| `minimap2 -c` | 6.13 (6.10-6.49) | 6.19 (6.15-6.78) |
| racon | 7.11 (6.31-7.40) | 7.10 (6.48-8.18) |
| xz | 7.70 (7.53-7.88) | 7.43 (7.38-7.79) |

On 32 spread nodes, `output rounds 1024 24 20` made 897, 912 and 779 writes a second, against 1,258 natively. With a file for each of 256 threads it made 1,543 to 1,649,
against 1,688 to 1,792 at `659e4096`: the one queue for writes costs that 8%.
