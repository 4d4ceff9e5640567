# Reports: finding out what threads wait for, and estimating a speed-up

## The problem

Each slow job so far was explained with a tracing build made for the purpose. A user cannot do that, and a trace of 300,000
faults a second cannot be left on. All measurements here are from a host with a load of 60 to 350.

## Gathering

| Option | Verdict |
|---|---|
| Time every wait, and add it to a table by page and instruction | Reasoned only. It puts a shared table on the fault path, just where all threads meet. And a wait counts only when it ends, so a stalled job would report nothing |
| Do that for one fault in a hundred | Reasoned only. It misses the rare long waits, which are what matters, and stalls again |
| **Each thread notes what it waits for, and a sampler looks** | Kept. Time is counted as it passes, so the timeline, the hot tables and stalls all come from one mechanism |

A trap costs two more stores and a wait three, to the thread's own memory; a remote fault also looks at its page's heat. The
sampler's own CPU time, from its `schedstat` over 6 s:

| Threads on the node | 8 | 32 | 1,024 |
|---|--:|--:|--:|
| Share of one core | 0.21% | 0.35% | 1.0% |

With `hot-page`, 4 threads on two nodes, runs in turn, in operations a second:

| | Sampling | `--no-sampling` |
|---|---|---|
| `mutex`, millions | 19.8, 27.7, 25.7 | 17.8, 32.8, 25.0 |
| `tickets`, thousands | 63, 41, 39 | 55, 39, 49 |

No difference shows, but noise this large would hide 20%. That switch leaves the stores in, so their cost is only reasoned about.

The instruction that waits for a lock is always the same one in libc, which says nothing. Distributions' binaries have no frame
pointers, and unwinding by DWARF would need their files on every node. So the sampler takes the first word in 512 bytes of stack
that points just after a call in the program. It named the stand-in's `work` and `heap_alloc`, and finds nothing for `xz`, whose
threads run wholly inside a library.

Two mistakes were caught before they were released. A route's byte count goes back to zero when its peer dies, and the
subtraction took a second worker down: two failure tests found that. And symbols were first read by opening every mapped
file, though closing one would drop the guest's POSIX locks on it. Now only privately mapped ELF files are opened.

A page wait first counted as a stall after 2 s. A healthy stand-in with 128 threads for each core raised seven alarms, and
the five that I read were for waits of 2.3 to 2.9 s. Now it is 5 s.

`tracing`, `indicatif` and `ratatui` were not used. The log has ten kinds of event from one process. The progress line must
give way to the guest's own writes, which a progress bar does not know of. And `top` takes no keys, so it need not touch the
terminal's modes.

## The estimate

Scaling the trial's waits by the ratio of round trips was rejected by reasoning: on this host a fault's median was 2 to 4 ms,
nearly all of it waiting for a core. So the model uses counts and CPU time. For each slice of the timeline it takes the largest
of CPU time over cores, CPU time and 1.5 round trips a fault over the threads that are free to work, and bytes over bandwidth.
Threads that queue for a lock or a fought page are not free, since a page that all fight over gives *few* faults. Its two
constants were chosen before the first comparison, and have not been fitted since.

The errors are in [the guide](../docs/report.md#how-far-to-trust-the-estimate): a factor of 1.18 in the median, and 1.9 at
worst, for the run that matters most. Every trial was one run on four nodes of 2 cores, without checkpoints.

| Trials | Measured runs | What is unequal |
|---|---|---|
| Stand-in, a 100 kb genome, `--placement spread` | [main-job.md](main-job.md), 2 Mb. | A twentieth of the input. Half of the runs are of older builds |
| xz, zstd, bwa, pigz: listed inputs, 32 threads, `auto` | [placement.md](placement.md), against one node | An older build, and loopback for a network. The first three trials were stopped at 150 s |

For 32 machines the model gives the small stand-in 5.1 s, of which 1.7 s is gathered work and 1.4 s round trips. Those probably
grow less than the input does, which would explain the low estimate, but one trial cannot tell. Two trials of different sizes could: that
is the next idea. The `xz` trial had used 467 CPU-seconds when it was stopped, against 156 for a whole native run. The model counts
all that as work, so its small error there is partly luck.

## Estimates that contradict their own trial

Real programs were estimated half as fast again as the very run that had been measured. The model now takes the faults' CPU time out of the
program's work, and keeps what a trial lost to placement. Where few threads were queueing for cores, it never makes a slice faster than it was. It also
gives serial time and time held up by sharing apart. No constant was changed.

For a trial's own set-up, four nodes of 4 cores on half of a shared host, one run each, the errors were +24% for racon (+48% before), +15% for bwa, +44% for minimap2
and +58% for hifiasm (+118% before). So the aim of 25% is **missed** for two of the four. Spread, hifiasm used 144 CPU-seconds, where four cores finish it natively in 23 s, and the
model cannot know that. The next idea is to compare with a short native run.
