# Where a miss's millisecond of CPU time goes

## The problem

A random miss costs 75 to 108 us of CPU time. Yet racon and minimap2, spread, used about 1 ms more than natively for each miss, and traces explained a fifth of that.

## The budget

Two nodes of two cores on loopback, four threads, `--placement spread`, at `d4266ff5`. It is one profile of each program with call stacks, on a busy host, so lines under 20 us are noise.
racon had a genome of 1 Mb, and 26,000 misses. `minimap2 -c` had 3 Mb, and 32,000. Each sample went to the first line that its stack matched.

| us for each miss, on both nodes together | racon | minimap2 |
|---|--:|--:|
| Spinning and polling while a thread waits, and visits, whose waits are mostly that | 110 | 210 |
| Searching for the pointer that led to the miss, with samples whose stacks were cut short in it | about 150 | about 55 |
| Running ahead | 30 | 15 |
| Sending and receiving on sockets | 85 | 80 |
| Taking the kernel's interrupts: shootdowns, signals and timers | 75 | 50 |
| Sending shootdowns | 55 | 40 |
| Handling messages, with clearing fresh frames and installing | 35 | 100 |
| Traps, signals, futexes and steering | 50 | 45 |
| Translating code | 20 | 25 |
| The program's own code, translated, beyond native | about 130 | within the noise |
| **All** | **about 750** | **about 620** |

So there is no one cause. What a trace does not show is of three kinds.

- **A miss is two to three transfers.** racon made two requests for each, with guesses and parts, and each pays for sockets and shootdowns again.
- **An interrupt is paid for by the core that takes it,** which is in no span. On a virtual machine that is as much as sending it.
- **Guessing runs while the thread waits,** so it seemed free. It is, unless another thread wants the core or the page comes first. In racon the search locked a shard for every word that it read.

## What was changed

The search for pointers now asks about each extent once, and passes over a page that has no near word many words at a time. In two runs of each build in turn, on the busy host, racon used 54.0 and 54.5 s of CPU time
against 56.9 and 55.3, where natively it uses 45. Those builds also differ by [gaps](../network/queues-and-gaps.md). Misses fell as much, so by this count each costs about 0.3 ms before and after, and **the aim of 0.2 is missed.** That is under half of the budget above, which was taken under a profiler, at another time.

## What is left

None of these was built.

- **One core for a node's shootdowns.** Sending and taking them is about 100 us of the budget. A prototype that lifted pages through a pipe made 40% fewer, and no real program was faster for it.
  It needs a state in the protocol, a test under compaction, and a way to give lifted pages up on a full node.
- **Bulk without its two copies.** A page is copied into a buffer and then into its frame, and the other way round on arrival. On links of 100 to 300 MB/s that is not the limit.
- **A short path for one page,** with flat tables and fewer visits to the shard, might save 15 us.
