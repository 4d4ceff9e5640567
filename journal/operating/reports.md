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

`tracing`, `indicatif` and `ratatui` were not used at first; [`top` has since changed](following-jobs.md#top). The log has ten kinds of event from one process. The progress line must
give way to the guest's own writes, which a progress bar does not know of. And `top` takes no keys, so it need not touch the
terminal's modes.

## The estimate

Scaling the trial's waits by the ratio of round trips was rejected by reasoning: on this host a fault's median was 2 to 4 ms,
nearly all of it waiting for a core. So the model uses counts and CPU time. For each slice of the timeline it takes the largest
of CPU time over cores, CPU time and 1.5 round trips a fault over the threads that are free to work, and bytes over bandwidth.
Threads that queue for a lock or a fought page are not free, since a page that all fight over gives *few* faults. Its two
constants were chosen before the first comparison, and have not been fitted since.

The errors of that first model were a factor of 1.18 in the median, and 1.9 at
worst, for the run that matters most. Every trial was one run on four nodes of 2 cores, without checkpoints.

| Trials | Measured runs | What is unequal |
|---|---|---|
| Stand-in, a 100 kb genome, `--placement spread` | [main-job.md](../scale/main-job.md), 2 Mb. | A twentieth of the input. Half of the runs are of older builds |
| xz, zstd, bwa, pigz: listed inputs, 32 threads, `auto` | [placement.md](../several-nodes/placement.md), against one node | An older build, and loopback for a network. The first three trials were stopped at 150 s |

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

## Where the extra CPU time goes

Later runs were still estimated 50 to 120% too high. Placement already asks of each thread, every few milliseconds, whether it has got anywhere since it was let go. So we
added that verdict to the timeline, as *useful* and *wasted* CPU time, and compared it with native runs. These are single runs on four nodes of 4 cores, on half of a shared host.

| CPU-seconds | Native, 4 threads | Trial, in all | Of which useful | Wasted for each miss |
|---|--:|--:|--:|--:|
| hifiasm | 90 | 141 | 93 | 0.40 ms |
| minimap2 | 61 | 115 | 77 | 0.52 ms |
| racon | 66 | 80 | 60 | 0.63 ms |
| bwa | 77 | 74 | 62 | 0.40 ms |

The model had allowed 0.1 ms for a miss, so it had taken most of the runtime's own time for the program's work. That constant is gone, and three more things changed.

- The time on other machines now starts from what each slice really took. The old model built it up from counts, and could predict that the trial's own machines would beat the trial.
- The parts add up. A slice used to be put down wholly to its largest limit, so a lone thread that mostly waited for pages counted as serial work. Now its work is serial, and its waits are sharing.
- Bandwidth is judged at the busiest link, since one thread often feeds all the others.

We then ran `scripts/bench-estimate` at `71c9c9c`, on a quiet host of 32 virtual AMD cores. Trials had 32 threads on four nodes of 8 cores, and the slow link had 1 ms and 200 MB/s. Each
program ran natively once, with 8 threads, and three times in each other way. Every answer was right. The table gives how far too high the estimate was, in each of the three.

| | Native, s | Speed-up measured | Error in the speed-up | The same on the slow link | Error in the native time | In the slow link's speed alone |
|---|--:|---|---|---|---|---|
| racon | 22.7 | 1.49, 1.73, 1.76 | 23, 16, 15% | 21, 28, 21% | 19, 13, 12% | 1, 13, 8% |
| wtpoa-cns | 12.0 | 0.84, 0.78, 0.80 | 7, 13, 10% | 12, 12, 14% | 5, 10, 6% | 7, 2, 7% |
| xz | 16.9 | 2.15, 2.27, 2.06 | 30, 23, 28% | 37, 48, 34% | 27, 19, 25% | 8, 24, 7% |
| minimap2 | 20.5 | 1.19, 1.43, 1.26 | 67, 44, 56% | 60, 57, 105% | 67, 44, 56% | -4, 9, 32% |
| SKESA | 9.7 | 0.79, 0.78, 0.77 | 70, 74, 84% | 95, 121, 95% | 62, 61, 72% | 20, 37, 13% |

**So our guess was only half right.** The time under Tessellate is now predicted fairly well, but for minimap2 and SKESA even the *useful* CPU time is far more than a native run of 8 threads takes.
We believe that most of this is the host. When all 32 of its cores are busy they slow each other down: natively, minimap2 gained only 2.8 times from four times the cores. In one
native run each on a shared host, 32 threads also took 9 to 11% more CPU time than 8. And a pipeline's reading and writing, which hide behind its computing on 8 cores, stand out as serial on 32. We
did not separate these causes. **The aim of 25% is met for racon and wtpoa-cns, nearly for xz, and missed for minimap2 and SKESA.**

## A native time from the user

| Option | |
|---|---|
| Count retired instructions | It would be blind to slow cores, but virtual machines and most clusters' settings give no counters |
| Time a fixed loop in the sampler, to see how much the cores slow each other | Reasoned only. Each program is slowed by its own amount, and it would not show extra work |
| Run the program natively as part of the trial | It would write the program's output twice, and we cannot know its option for threads |
| **Take the native time as an option, `report --native`** | Built. The user has usually timed it already |

The timed run scales every slice's work, and what that takes away is counted as sharing. That is cautious, since separate machines would not slow each other's cores. A hopeful verdict
without a native time now says that it may be too hopeful, and how to find out.

With it, the trial's own speed-up is right by construction, and what remains is about the last column above: 7 to 20% in the median, and 37% at worst. Those errors were nearly all on the
hopeful side, so attempts to spread that lost in the trial are now made to lose more on a slower link. That last change has not been measured.

The trials that we had kept for the first model lack the useful time, so they were removed, and the script measures afresh. A trial of the stand-in on an overloaded host, with a
fortieth of the main job's work, gave 13 times for 32 machines 1.5 ms apart, where [19 was measured](../../docs/scale.md#the-main-job).

## Estimates from runs on 32 machines

These reports came from single runs on 32 machines, near their ends, with no options. So they assumed a network with an eighth of the real round trip, and five times the bandwidth:

| Program | Estimated speed-up | Measured | Too high by |
|---|--:|--:|--:|
| The stand-in's `larkspur` | 27.7 | 22.3 | 24% |
| racon | 5.2 | 3.8 | 36% |
| minimap2's overlaps | 3.2 | 2.3 | 41% |
| The stand-in that writes | 15.8 | 10.4 | 51% |
