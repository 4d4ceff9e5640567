# Calls through shared memory, spare threads and fresh huge frames

This follows [one-node-costs.md](one-node-costs.md), and is followed by [direct-calls-and-open-heaps.md](direct-calls-and-open-heaps.md).
Unless a figure says otherwise it comes from a **heavily shared**
Intel machine (load 50 to 400 on 32 cores), where only counts and large ratios mean anything.

## The problem

A throw-away timer round every trap showed where threads waited. bcalm and minia make 55,000 and 69,000 calls to the origin,
at 60 to 270 µs each: 12,000 opens that fail, and a few calls on each of 2,000 small files. No loan helps with those. kmc
spent 2.5 s in 1,700 large reads and writes, and 2.3 s in making and ending 958 threads. Most of a call was waking four
threads in turn, and most of a large one was encryption and copies.

## Lines

| Design | Verdict |
|---|---|
| Run the origin inside the worker when there is one node | Reasoned about only. A job that is gathered on one of four nodes would gain nothing. |
| Let the node open and read files itself | Tried before, for reads. Names, offsets and undo records would have a second authority, to be fenced on its own. |
| Cache names, and lend small files whole | Reasoned about only. It would help far nodes too, but other processes could see stale answers, and each kind of call needs its own rule. |
| **Keep the origin, and change the transport** | Chosen: every call gains, and rollback and fencing are untouched. |

A *line* is shared memory, and a thread in the launcher that serves the call itself. The bell is a socket and not a futex,
because the kernel then prefers to run the woken thread on the waker's core; that choice was not measured. Each message carries
its sender's place in the urgent lane and waits for the receiver to get there, so pokes and loans keep their order. Only node 0
gets lines: other local nodes stand in for other machines, and keep the network's path tested.

| Median µs, on one core | Native | `--no-lines` | Lines |
|---|--:|--:|--:|
| `fstat` | 0.2 | 19.5 | 7.4 |
| `open` of a missing file | 0.4 | 23.9 | 11.2, and 9.3 once plain paths were no longer walked |
| `pread` of 1 MiB | 267 | 1,280 | 496 |

Across four busy cores `fstat` went from 33-78 µs to 11. A loan's bytes still go through TCP, so a lent `read` of 64 KiB took
79 µs against 32 on a line, and node 0 is now lent nothing for calls over 16 KiB. I guessed that it needed no loans at all, but
without them bcalm's small writes took 1.4 s instead of 0.25.

## Threads

Setting up a host thread takes a deliberate `ud2`, which alone was 8% of the samples in a loop that makes threads. A host thread
now waits for its next guest. Creating and joining went from 188 µs to 82 on one core, and from 472 to 112 on four (native: 13 and
125). Searching only the shards that a discarded stack is in, and not waking the origin's timekeeper, took 62-67 to 54-62.

Ids are **not** dealt ahead. The origin must know a thread before anyone can signal it, list it or outlive it, and no scheme that
I found kept that exact without a round trip. On node 0 that trip is now about 10 µs.

## Huge frames at the first touch

`UFFDIO_MOVE` can put a huge frame in the window, which saves 511 small ones and their copies. Doing it for every mapping over
8 MiB took kmc from 37,000 faults to 1,600, for 8% more memory. But it made kmc *slower*, 9.1 s against 6.0: the hypervisor had
taken the free huge frames back, and each cost 6 ms, while small ones came from scraps that it had not. So each frame is timed, and
slow ones stop the betting for a while. Bets on blocks that are not yet seen to be full may cover 1/64 of the node's memory. It
needs Linux 6.14, and is done only while the job is gathered. `--no-huge-first` turns it off; it was not timed alone on a quiet machine.

The test for this found an older fault. Six threads that touched 8 MB, scattered over 48, ran out of memory in a 16 MB cluster in 8
runs of 8, because zero pages that were filled on a guess are never given up. A node that is half full now guesses only at the end of
an unbroken run, and 8 runs of 8 pass.

## A heap that grows by a page

glibc grows a thread's arena with `mprotect`, and touches the page at once: 24,000 times in a short run of bwa, 54,000 in minimap2.
The call now fills the page, which saves the second trap (`--no-read-ahead` turns that off too). In µs a page, two runs each:

| | Native | Before | After |
|---|--:|--:|--:|
| One thread | 6.3, 3.5 | 16.7, 13.3 | 14.7, 8.0 |
| Four threads | 12.0, 9.2 | 78, 78 | 49, 59 |

## Where it stands

Wall time over native, 8 threads on 8 cores, on a **quiet** 32-core AMD virtual machine with four programs at a time: medians of
three alternated runs at 828d1c4, which is before the changes to paths and to growing heaps. "Off" is `--no-lines
--no-spare-threads --no-huge-first`. Only exit statuses were checked in these runs, and they last seconds, not minutes.

| Program | Genome, Mb | Native, s | Off | Default | Its worst run | `--no-huge-pages` |
|---|--:|--:|--:|--:|--:|--:|
| abyss | 1 | 4.7 | 1.27 | 1.20 | 1.32 | 1.32 |
| bcalm | 4 | 7.7 | 1.68 | 1.17 | 1.22 | 1.15 |
| bwa | 2 | 3.4 | 1.28 | 1.23 | 1.35 | 1.30 |
| kmc | 12 | 5.8 | 1.46 | 0.90 | 0.97 | 0.93 |
| megahit assemble | 3 | 3.2 | 0.98 | 0.97 | 1.23 | 1.00 |
| megahit read2sdbg | 1.6 | 5.6 | 1.03 | 0.98 | 1.05 | 1.02 |
| minia | 4 | 7.9 | 1.74 | 1.25 | 1.26 | 1.24 |
| minimap2 | 1.7 | 4.8 | 1.39 | 1.32 | 1.33 | 1.28 |
| pigz | 6 | 2.8 | 1.00 | 0.99 | 1.11 | 0.96 |
| skesa | 0.25 | 7.4 | 1.18 | 1.19 | 1.23 | 1.17 |
| soapdenovo2 | 0.4 | 4.9 | 1.10 | 1.15 | 1.15 | 1.11 |
| wtdbg2 | 1.4 | 6.9 | 1.09 | 1.01 | 1.13 | 1.11 |
| wtpoa-cns | 0.35 | 5.0 | 1.05 | 1.01 | 1.03 | 1.02 |
| xz | 2 | 4.8 | 0.98 | 1.01 | 1.04 | 0.89 |
| zstd | 0.7 | 17.0 | 0.78 | 0.80 | 0.84 | 0.97 |
| **Geometric mean** | | | **1.17** | **1.07** | | **1.09** |

**The target, a mean of 1.05 with none over 1.15, is still missed**, and six programs are over. I had expected skesa to gain from
cheaper threads. It did not, and I do not know where its time goes.

## What is left

- **Growing heaps queue on two locks**, the authority's and the view's, which are held across the host's `mprotect`. The next idea is
  to open the host's protection well ahead and rely on absent pages to fault, so that most growth needs neither. Collapses may
  stall them too: with the page filled by the call, one run of minimap2 on the shared machine took 1.39 times native, and 1.15
  with `--no-huge-pages`. The quiet machine showed 1.32 and 1.28.
- **Traps.** ABySS asks for its offset 360,000 times for a genome of 0.6 Mb, and a trap is 1.3 µs on the Intel machine and about 3 on
  the AMD one. Only rewriting the call's site would help; see the earlier entry for why that is hard.
- **Far nodes** gain only the spare threads. Their opens, `/proc` reads and the 122 `sigaction` calls of a `posix_spawn` are still
  round trips, and a loan still has one piece in flight.
