# The ticks that misses still waited for

## The problem

In racon and minimap2, spread on four nodes of one host, the slowest hundredth of misses took 3 ms or more, where the aim is 2. In [the trace](../../docs/tracing.md) those
milliseconds turned up in any stage, which pointed at the kernel's scheduler and not at the protocol. So we recorded the kernel's own wake-ups and switches with `perf`, and listed every time that one of
our threads was ready for 0.8 ms without running. There were two main kinds.

- **The listener was woken on a busy core, though another was idle.** It took the interrupts whenever any core was free. If it had run on some core a moment before, the kernel put it straight back there,
  behind the guest that had that core by then, and its short slice did not help. Every message to the node then waited for the tick.
- **Two guests were woken on one core.** A thread was steered only if it was changing cores. Otherwise the kernel chose, and if the thread's own core was still occupied by whoever woke it, the kernel took a core that we were just giving to another.

## What was tried

minimap2 for 4 s on four nodes of 4 cores, on half of a shared host; one run each. We counted these waits because that host's own noise moved the median miss between 240 and 470 us, and hid everything else.

| Design | Listener behind a guest | Guest woken behind a guest |
|---|--:|--:|
| As it was | 367 | 147 |
| Pin guests to their cores, and the listener to a free one, while over half are busy | 48 | 133 |
| No listener while over half of the cores are busy | 72 | 78 |
| The same, and steer every wake-up | 65 | 50 |
| The same, and keep guests pinned | 66 | 39 |
| **No listener while any core is busy, and steer every wake-up** | **under 6** | **6** |

**We expected pinning to win**, and it was the most code. It failed because threads were set free whenever the node was half idle, and the scheduler's map of the cores was then wrong when it filled again. To pin them always would
put two jobs on one core of a shared host. Letting a waiting thread poll for 2 ms and not 0.25 gained nothing either. None of these was more than a trial, and none was committed.

The winner is also the simplest. Its price is that a lone thread is interrupted for messages while other cores sleep. So we timed it against a variant that spares a lone thread, on an AMD host of 32 cores as
four nodes of 8, with 32 threads and `--placement spread`. That host's other tenants were busy. The runs were alternated, and every one that finished gave the same answer.

| | `49ee6da`, stopped at 20 s | Before | Sparing a lone thread | Chosen |
|---|---|---|---|---|
| minimap2: seconds | | 11.0, 12.6, 13.9 | 11.7, 12.2, 11.0 | 10.8, 12.8, 11.2 |
| Median miss, us | 229, 307, 189 | 795, 987, 1,103 | 863, 971, 771 | 763, 855, 759 |
| 99th percentile, ms | 36, 39, 40 | 5.9, 7.2, 8.1 | 6.2, 6.7, 5.7 | 5.5, 6.5, 5.4 |
| racon: seconds | | 13.0, 14.4, 10.5 | 12.9, 10.3, 10.9 | 15.2, 9.0, 10.7 |
| Median miss, us | 199, 218, 179 | 599, 575, 495 | 703, 485, 461 | 619, 457, 475 |
| 99th percentile, ms | 16, 17, 16 | 11.6, 11.8, 11.5 | 9.3, 9.4, 8.8 | 9.9, 7.8, 8.1 |

The slowest misses are a quarter shorter. **The programs' own times are within the noise.** A miss between idle nodes pays for the steering: 42 to 46 us, against 35 to 44, on half of a shared host. The old code's median is low because its nodes are mostly idle, waiting for holds.

## What is left

**The median is three hops between busy nodes.** On a quieter AMD host minimap2's middle miss took 454 us: 275 for three messages in transit, 50 to protect and unmap the page, 39 to install it and 62 for the thread to
run again. On four nodes of 4 Intel cores it took 274, in the same proportions. Each hop is a system call and an interrupt of another core, and both are dear in a virtual machine. The next ideas are to send a request straight
to the page's last known holder, which saves a hop, and to take a page away with one TLB shootdown and not two.

**The slowest hundredth are now mostly holds, which we make on purpose.** In racon 16 of their 21.5 ms were spent at a holder, or behind one. They come from [`Streak`](../several-nodes/residence.md), which lets a thread that
goes round a few pages keep them all. We had meant to delete it. Without it racon's 99th percentile fell from 12.4 to 4.6 ms, **and the run took 44 s and not 12** (one run each). In minimap2 it made no difference. So it stays, and that target stays missed.
