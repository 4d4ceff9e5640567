# Why a miss took a millisecond on loopback

In racon, minimap2 and hifiasm, spread over four nodes of one host, `--stats` had shown a median miss of 0.7 to 1.7 ms and a 99th
percentile of 15 to 32 ms. Between idle nodes a miss takes 0.07 ms. Nobody had traced the difference, and the pager was about to be
redesigned, so we built [the event trace](../../docs/tracing.md) first and pointed it at the old pager: `49ee6da` with only the trace added.

We expected to find waits for a core, messages stuck behind long runs of pages, or the kernel's lock on the address space.
**It was none of those. The runtime was making threads wait on purpose.**

## Where the time goes

Each program ran with `--placement spread` and was stopped after 15 to 20 s. There is one run of each. The table gives each stage's
share of all the time that threads spent in misses.

| | racon | minimap2 -c | hifiasm | racon, without long holds | hifiasm, without |
|---|--:|--:|--:|--:|--:|
| Machine | A | A | B | A | B |
| Misses each second | 3,100 | 6,600 | 14,400 | 19,800 | 27,500 |
| Median, us | 226 | 171 | 348 | 436 | 288 |
| Mean, us | 1,294 | 3,421 | 1,410 | 572 | 536 |
| 99th percentile, us | 16,107 | 66,238 | 19,527 | 2,357 | 3,818 |
| The holder keeps the page | **48%** | **35%** | **40%** | 8% | 19% |
| Queued behind other nodes' turns, at the home or at the next holder | **33%** | **59%** | **33%** | 20% | 27% |
| Messages in transit | 10% | 3% | 13% | 47% | 31% |
| Page tables and copying, at both ends | 4% | 1% | 3% | 11% | 4% |
| From the wake-up until the thread runs | 3% | 1% | 8% | 12% | 15% |
| Before the request is sent | 2% | 1% | 2% | 2% | 3% |

All runs had 32 threads. A is a quiet AMD host, as four nodes of 8 cores. B is a quiet virtual machine, as four nodes of 2 cores, so its threads
also queue for cores. "Without long holds" is `--no-long-holds --no-lock-holds`.

A page that a node wanted back within 150 us of losing it was held twice as long on each visit, and a visit could be stretched to 12 ms.
That rule was made for a mutex, where a long visit gets much done. But a falsely shared page is always wanted back at once, so it
always earns the longest hold, and each node then waits for the turns of three others. In minimap2, 9% of the misses were for one page,
the head of a glibc arena with its lock. Their median was 27.7 ms, and they were 93% of all the waiting. The next page, an array with a record for
each thread, had a median of 11.2 ms. The other 5,094 pages had a median of 158 us and a 99th percentile of 517 us.

So there are two kinds of miss, and the median says only which kind is in the majority. We did not reproduce a median of a millisecond
in these long runs, where it was 0.15 to 0.35 ms; the mean and the 99th percentile are as reported. The earlier figures were from default placement, which
spreads a job only for short trials. Our guess, which we did not check, is that the hot pages have a larger share of the misses in those.

Waits also form chains. A thread keeps its page while it misses on another, so the holds of different pages add up, and racon's
colder pages still had a 99th percentile of 15 ms.

## An ordinary miss

For the tenth of racon's misses around the median, on machine A, the 226 us were: 135 for three messages in transit, 29 to protect, copy and
unmap the page at the holder, 15 to install it, 31 for the thread to run again, and 12 for everything else. Changing the page tables took 15
to 22 us on average and about 80 at the 99th percentile, so the kernel's lock is not a problem at this scale.

## What follows

- **Long holds must go, for pages that are falsely shared.** Without them the 99th percentile falls five to seven times. But there are then two to six times
  as many misses, and the median of racon doubles, because each message waits longer for a core and a shard's lock. None of these runs finished, so this shows what
  holds do to a miss, and not whether the program gains. Holds hide false sharing; the cure is not to share the page.
- **One thread matters most.** In racon the main thread took 13,026 of the 46,771 misses, and spent 12.8 of the 15 s in them. The worker that missed
  most slept in futex waits for 12.5 s. Shortening the workers' misses would gain nothing until that thread's are fewer or overlap.
- **After that, it is messages.** With no holds, transit is a third to a half of the time, and wake-ups another 12 to 15%.

## The instrument

| Choice | Why |
|---|---|
| Events are an enum, built in a closure behind one relaxed load | The `tracing` crate would have given us strings and fields to parse back. Following a miss from node to node needs typed events. Reasoned about only |
| Nodes send their buffers to the launcher as they go | A file on each node would need collecting, and a job that is killed for taking too long is the one that we most want to see |
| Messages carry no identifier for the trace | A miss is followed by its page and its requester instead, so the protocol and its messages are the same with the trace off |

The stand-in's `lean` profile, spread over four nodes of 2 cores, misses as fast as it can. In three alternated runs it took 3.68 to 3.92 s before
the trace existed and 3.39 to 3.94 s with it off. In three more it took 3.43 to 3.68 s with it off and 3.47 to 3.72 s with it on. Neither difference is larger than the noise.
