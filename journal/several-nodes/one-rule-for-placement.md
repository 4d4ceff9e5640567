# One rule for placement

## The problem

The controller of [placement.md](placement.md) and [gathered-jobs.md](gathered-jobs.md) had grown to 54 constants, with scouts, credit, blame
and regret, each added for one trace. It tried Flye's hopeless phases eight or nine times in half a minute. In two runs of three it gave
up on racon for good, although racon gains. And it dealt threads round all the nodes, however few threads there were.

## The rule

When threads queue for cores, spread them over as many nodes as they can fill. Gather them when they have fallen a *stake* behind
what one node would have done. If the trial lost time in all, counting the return of its pages, its phase runs gathered for twice
as long before its next trial. It has twelve constants, each with its reason in `crates/policy/src/placement`. Two more size the table
that tells a repeated miss from a first one, and the detection of spinning has moved out unchanged.

- **A phase is a histogram of where threads were found**, in kilobytes of code, and two are the same if their cosine is a half or more.
  Phases are recognised only while the job is gathered. The old controller kept a record for each kilobyte, and also sampled faults. But a
  thrashing phase is found at other instructions than the same phase when it runs well, and a routine that two phases share took the blame for both.
- **The stake grows** with a phase's age and with the square root of the possible speed-up. So a long phase can afford a long warm-up.
- **Losses put off new phases.** Otherwise a program of many short phases would be on trial all the time.
- **Copies stay.** When threads gather, node 0 fetches back only the extents in which another node owns a page. I did not time this by itself.
- **The youngest threads leave.** A thread that reads input and makes workers is older than they are, so it stays on node 0 with no rule of its own.

## Judging it by replay

`scripts/record-placement` runs a program gathered for 1 s and spread for 1.5 s in turn, and keeps what the controller is told. A replay counts the
useful work done, and plays the nearest stretch that has the layout in force, with its warm-up. I first meant to record one gathered run and one spread
run, but a spread run never gets past its first hopeless phase. The recordings are from four nodes of four cores on half of a shared host. They
place a phase's ends only to within a second, and they overstate losses: Flye loses 13% in replay, and nothing that I could measure in real runs.

**How to tell warming up from thrashing.** The recordings showed that the share of waits that are repeats does not do it. hifiasm's indexing had nine first
misses in ten and no useful work, and racon's consensus had mostly repeats while it gained. So the controller now estimates the speed *once warm*: what the threads
would do if they only worked or waited for repeats, in the proportions just seen. A loss that would remain counts four times over. In replay, racon
went from 18.0 to 15.7 s with that and a slightly larger stake, and the programs that gain nothing moved by 3% or less.

**How much losses should put off new phases.** Replayed seconds, with the number of trials:

| The debt's weight | Flye | MEGAHIT | SKESA | hifiasm | racon |
|---|--:|--:|--:|--:|--:|
| Never spread | 17.5 | 14.7 | 13.1 | 22.3 | 21.0 |
| 1 | 20.3 (5) | 18.5 (6) | 15.9 (5) | 22.5 (5) | 16.6 (1) |
| 2 | 20.2 (5) | 17.8 (5) | 15.0 (4) | 22.3 (4) | 16.6 (1) |
| **4** | 19.8 (4) | 17.1 (4) | 14.6 (2) | 20.3 (4) | 16.6 (1) |

The price is that a good phase which follows a minute of thrashing waits a second or two. The constants were chosen on the same recordings that test them, except for three
that were made afterwards, with the new prefetcher:

| Replayed seconds | Never spread | The rule | With foresight |
|---|--:|--:|--:|
| racon | 14.2 | 5.5 | 5.4 |
| minimap2 -c | 16.5 | 6.7 | 6.4 |
| hifiasm, a whole run | 27.1 | **24.1** | 15.8 |

In that replay of hifiasm a trial of its correction seems to be played from the indexing beside it, and the correction takes the blame. A real trial that begins just as its phase
ends would suffer the same. Carrying half of a phase's last gain into its next trial gave 24.0 s with ten trials for six, and was not kept.

## Real runs

A quiet 32-core AMD EPYC machine, as four nodes of 8 cores, with 32 threads. Three runs of each in turn, with every answer checked, and one native run. The new rule
still had a debt's weight of 1. It also had a few changes to the scheduler that the old controller (`48d77b1`) lacked.

| Seconds | Native, 8 cores | Old | Its changes of layout | New | Its changes |
|---|--:|--:|--:|--:|--:|
| racon | 8.9 | 6.5, 8.7, 9.1 | 3 to 5 | 5.5, 5.8, 5.9 | 1 |
| minimap2 -c | 8.3 | 6.2, 6.4, 6.5 | 2 | 6.5, 6.5, 6.7 | 1 |
| Flye | 32.3 | 33.8, 33.9, 35.5 | 16 to 18 | 29.7, 30.4, 31.4 | 8 |
| MEGAHIT `read2sdbg` | 16.4 | 19.0, 19.6, 21.5 | 17 to 21 | 19.2, 19.7, 21.0 | 11 or 12 |
| SKESA | 9.6 | 11.6, 13.2, 13.6 | 7 | **13.3, 14.8, 15.3** | 10 |

On half of a shared host, hifiasm's three correction rounds were each spread as they began. Its indexing was tried twice at first and not again, though the
job runs into it at the end of each round and takes a moment to notice. The stand-in, with 1,024 threads on 32 nodes of one core, was spread over all of them 1.7 s after it started, in one run.

## A heap that does not fit

The old controller gathered such a job whenever spreading did less than paging was thought to. My first rule did the same below a tenth of a node's work,
and `bins`, with a heap of 1.5 GB on nodes of 1.1 GB, was gathered three times. Its waits were for bytes that had to move, and
one node would have waited for them too. So first misses now count for nothing when the heap does not fit. Such a job is gathered only if the same
pages bounce, and never if the heap is four times too large. I kept that one exception because a phase like hifiasm's indexing does next to no work when
spread, whatever the heap. With it, `bins` on the shared host still bounces pages while it counts, and is gathered for that. It took 16, 28 and 31 s, where two runs with
`--placement spread` had not finished after 35 s. Natively it takes 5 s, with no limit on memory.

## What falls short

- **CPU time is not always progress.** In a trace of SKESA on the shared host, the controller booked 12 s of gains, and the run took 27 s against 15 natively. Its spread
  phases used more CPU time than the whole native run, while on one node it uses no more than natively. I did not find out why; code that checks split pages is the first suspect. The controller
  cannot see that, and allows only 15% for it. The next idea is to weigh the time spent in such code by its measured cost.
- **A failed trial costs about 0.4 s**, where scouts cost 0.1. There are half as many, which is a gain for Flye and none for MEGAHIT.
- **The width follows only the number of busy threads.** It does not search for a smaller width that would be faster, and it never shrinks except to one.

## Wrong guesses

- That a thread with a core could be counted as working, to be fair on a busy host. Threads that have been woken and are not yet on their core made a phase that broke even
  look 1.6 times as fast. They now count only as far as they outnumber the stalled ones.
- That the runtime's own CPU time is always a loss. Shasta's serial start spends nine tenths of its time in the kernel wherever it runs.
