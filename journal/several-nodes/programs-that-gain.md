# What stops real programs from gaining

## The problem

On four nodes of 8 cores, `xz` and `zstd` gained, and bwa, minimap2, wtpoa-cns and SKESA were simply kept gathered. I traced
every fault of each by instruction, page and thread. Counts below are from four nodes of 2 cores on a host with a load of 50
to 250, where times mean little. Times are from a quiet 32-core AMD EPYC machine, one run each unless three are given.

| Program | What the trace showed | Remedy |
|---|---|---|
| Stand-in | Each thread follows a pointer into each of hundreds of arrays, a round trip each | Follow the table |
| minimap2, SKESA, stand-in | Eight faults for each extent of a table that is only read | Whole extents |
| `zstd` | A 32 MB hash table passes between workers and is written at random: 40,941 faults, a page each | The same, for stores |
| wtpoa-cns, SKESA | Idle threads poll every millisecond. SKESA's main thread then writes its stack, beside an object that all workers read | Oversleep |
| minimap2, SKESA | A parent allocates one small record for each worker, side by side | Set them apart |
| SKESA, wtpoa-cns | A new thread inherits an old one's arena, and its temporaries fill the holes between blocks that others still use | **None** |
| bwa | See below | **None** |

## Following a table of pointers

| Option | Verdict |
|---|---|
| Fetch what the pointers in each arriving page point to | Reasoned only. The stand-in reads a slice from deep inside each array, so this fetches the wrong pages |
| Run ahead in an interpreter, with missing data poisoned | Reasoned only. General, but the next miss is some ten thousand instructions away, behind branches on the missing data |
| **Find the register that creeps along the table** | Kept: `crates/policy/src/fetching/walk.rs`, `--no-follow-pointers` |

With 256 threads on 16 nodes, the counting loop's faults fell from 98,730 to 6,006. It misses a cursor that lives on the
stack, and linked lists.

Stand-in, `lean`, 1 GB, 256 threads spread over 16 nodes of 2 cores 1 ms apart, three runs each in turn:

| Seconds | Neither this nor whole extents | Both |
|---|---|---|
| First partitioning | 0.8, 1.3, 1.2 | 1.6, 1.4, 1.4 |
| First counting | 7.7, 5.2, 5.2 | 3.1, 3.9, 3.6 |
| Correction | 9.8, 8.4, 8.6 | 2.9, 3.3, 2.3 |
| Second partitioning | 1.2, 1.1, 1.0 | 0.8, 0.8, 0.7 |
| Second counting | stopped, 4.1, 4.1 | 1.7, 3.3, 1.5 |
| Whole job | each stopped at 25 | 16.1, 20.8, 15.3 |

The first partitioning is slower, and I did not find out why. In a trace of the counting, most of the time that is left goes
on the work queue's lock, a shared counter, and glibc's own data page.

## Whole extents

[reading-ahead.md](reading-ahead.md) rejected copying an extent at its first fault, because slices would fetch far too much.
That holds for extents, but not for instructions: one that keeps coming back to scattered, undisturbed pages of extents that
it has been in is trusted with whole ones (`lookups.rs`, `--no-copy-tables`). The stand-in's graph look-ups went from 34,482
faults to 7,506, and `zstd`'s stores from 40,941 under `spread` to 478 under `auto`, which is not quite like for like.

## Oversleeping

A sleep may last longer than was asked. A thread that wakes, waits for another node's page, does next to nothing and sleeps
again is let sleep for 128 times that wait, but at most a sixteenth of the time that it has been polling, and 100 ms
(`poller.rs`, `--no-oversleep`). A real wake still ends the sleep at once. wtpoa-cns's faults on its pollers' locks fell from
about 2,200 a second to 700, with the factor at 64.

My first version judged "next to nothing" by the wall clock, and hardly ever fired on a busy host, where a thread that has
woken waits for a core. It now accepts CPU time too.

## Small blocks

All of this is in the wrappers round glibc's allocator ([relinking.md](../../docs/relinking.md), `--no-padding`).

| Option | Result |
|---|---|
| An allocator with size classes (mimalloc, preloaded) | Worse for wtpoa-cns: 4,700 faults a second against 2,900. It seems to pack all workers' records of one size together |
| Move a block to its caller's arena when `realloc` grows it | No change that I could see in wtpoa-cns. Never committed |
| **A spare page after a thread's first 256 small `calloc`s** | minimap2's hottest page, with 14,466 traps, left the trace; a trial ended with no repeats, where earlier ones had 50% |
| **The same for two blocks of each size for each thread that a parent has made** | SKESA's hottest page, with 30% of all waiting, left the trace |
| **Refill glibc's per-thread cache now and then** | A test shows that it ends the reuse of another thread's block. I built it for SKESA's hottest page, wrongly, and have measured no gain on a real program |

## More patience while a table is copied

minimap2's overlap index is over 1 GB. Its trials ended while that was being copied, so `e884c40` bore with such a trial for
as long as the job kept half its speed. The run took 18.5 s, against 15.7 s some commits earlier: 2.4 GB was copied in 2.6 s, node 0 then fell
below half speed, and gathering threw the copies away. It was taken out again. At about 1 GB/s, three copies take half as
long as the whole phase does gathered, so there is little to win on this input.

## Where it stands

Four nodes of 8 cores, 32 threads, default options, seconds. The inputs are shorter than the minute that the targets ask for.

| | Native, 8 cores | Native, 32 | Tessellate | Aim | |
|---|--:|--:|--:|---|---|
| `xz -3`, 500 MB | | 10.8 | 12.0 | 80% of 32 cores | 90% |
| `zstd -12`, 500 MB | | 6.3 | 8.9 | the same | **71%**; it was not spread until 2.5 s |
| The same, 1 GB | | 9.7 | 12.2 | the same | 80%, only just |
| `xz -3`, slow link | | 10.1 | 14.5 | 60% of 32 cores | 70% |
| `zstd -12`, 1 GB, slow link | | 8.7 | 24.5 | the same | **36%** |
| minimap2, overlaps | 14.1 | 7.0 | 15.7 | 80% of 32 cores | **45%** |
| wtpoa-cns | | 3.5 | 13.1 | the same | **27%**, gathered |
| bwa | | | | the same | **missed**; `spread` does not finish in useful time |
| SKESA | 32.1 | 12.4 | 33.1 | 1.5 times 8 cores | **1.0** |
| Stand-in, `lean` | 3.9 | 1.5 | 4.6 | the same | **0.85** |

The figures for 500 MB on the fast link, minimap2 and wtpoa-cns are from `094ff22`, before the changes to small blocks. minimap2 mapping
reads to a small reference is still gathered too (7.7 s, against 7.1 s natively on 8 cores): each read is counted and stored in
pages that all threads share, and its trials see mostly repeats.

## Causes, and next ideas

- **SKESA.** Connecting pairs is 60% of the work and now often stays spread, but its threads have fixed shares, and it took
  15.8 s against 17.3 s on 8 cores and 4.3 s on 32. The traces suggest stragglers whose input lies in the holes of an arena
  that another thread now uses. Wrappers cannot move glibc's cache or its holes. The next idea is an allocator of our own,
  which retires a page that still has live blocks when its thread ends.
- **wtpoa-cns.** One thread hands out a job every 3.5 ms natively, and touches many pages of the worker's to do so. The
  workers' vectors are interleaved in the main arena, whose lock shares a page with a threshold that `memcpy` reads.
- **bwa.** Thread *i* takes reads *i*, *i* + *n*, and so on, each about 100 us of work. For each it bumps a counter on its
  parent's stack, rewrites the read in place and stores a result beside its neighbours'. Later another thread frees that
  result. Half of all waiting is for the stack page, and the rest is spread over every page of the batch, which every node
  must write. Neither grouping threads nor splitting hot pages changes that. Staggering the nodes, so that each sweeps the batch
  in turn behind the last, might.
- **minimap2.** Over half of its time on 32 cores is serial. The next idea is to copy the index in the background while the
  job is gathered, and to let gathering keep copies that nobody is writing.
- **`zstd` on the slow link.** It moved 2.8 GB for 1 GB of input, and was gathered again. Probably its contexts, which pass from
  worker to worker, account for the rest: each is about 50 MB, and is fetched even where it is about to be cleared.
- **`lean`.** At this size no phase lasts two seconds, and a trial needs about half a second to begin.

Not built: grouping threads by measured sharing, and spreading over only some nodes. In each trace the hot pages were shared by
all the threads or by arbitrary pairs, so no grouping would have helped.
