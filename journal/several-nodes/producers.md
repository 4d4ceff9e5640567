# A pool of workers, and the one thread that feeds it

**The problem.** racon makes two million tasks in one thread, and collects their results there. On [32 machines](../scale/rehearsal-on-machines.md) it kept 10 to 40 of 256 cores busy.
Its pool has a queue for each worker and a `std::future` for each task, as many C++ programs do. At 1.5 ms a miss, a single miss for each task in that thread costs longer than the whole native run.
So that thread must miss far less than once a task, and the workers only a few times. Their search for tasks has [its own page](pools.md).

Figures are **single runs on four cores** of a busy host, from traces. Counts of waits can be trusted, and times only if they differ by much.
*The small racon* has 12,000 reads, 13,000 windows and 37,000 tasks, with 128 threads spread on eight nodes 1 ms apart. *The bare pool* is racon's own, with empty tasks.

## The producer

On the machines a third of the workers slept for a minute, while the producer made some 3,000 tasks a second. Its [lulls](teams.md) were not coming.
With 780,000 tasks, 512 workers and four nodes 1.5 ms apart, the bare pool showed four causes.

| Cause | Cure |
|---|---|
| Only faults that waited were counted, and a page that visits keep comes back at once | All faults count |
| A lull lapsed when no worker was left to wake, which is just when it begins to work | It lasts while the thread faults at the same places, up to 6 s, and ends when it sleeps |
| Workers found its inbox full after 11,000 blocks, and emptied it under its heap's lock. It slept there for 0.5 s at a time | A parent's inbox may hold a 32nd of its heap, or 256 KiB for each thread. New threads' single blocks call for no help |
| It queued for the inbox's own lock, whose holders missed on the trays | Threads only reserve slots under the lock. The owner leaves a busy inbox for later |

| The bare pool hands out its tasks in | Seconds |
|---|--:|
| Before | 6.7 |
| Lulls of doubling length, each after new evidence | 7.3; over 16 |
| A lull that lasts, and the larger inbox | 7.5; 0.43 |
| That, and no help for single blocks | 0.40; 0.38. With 1,024 workers on eight nodes, 0.76 |
| Another run of that, with 60,000 tasks of 4 ms; and then leaving a busy inbox | 5.1; 0.12 |

The first cure was found by reasoning from the machines' figures, and was not timed alone.

## The workers

A future is four blocks of different sizes. Each lay in a slab of its own size, in a page that up to 128 tasks on all nodes used, and was missed at the task's start and again at its end.
Now tiny blocks that a parent keeps making, and does not free, lie in the order of their making. With `--visits never`, the small racon's waits fell **from 400,000 to 288,000**.
With visits they fell from 340,000 to 199,000, but visits changed in between too.
Such a block costs more: 59 ns to make and touch, and 33 to free, against 37 and 19 before, and 54 and 18 with glibc (medians of three).

A task now waits about five times: for its queue, its future, its record, its input, and one of those again. A page for each task would save one more, but the collector would fetch 3 GB. That was only reasoned.

## The collector

Results lie in a thousand heaps, and are read from each in turn. Running ahead does not get from one to the next, since the way depends on the missing data.

| Change | Gain in the small racon |
|---|---|
| Find the pointer that led to a miss, and fetch what the following ones point to | Making windows, 1.05 to 0.36 s. Waits for consensus strings, 713 to 245 |
| A stream goes on over pages that are here already | Freeing 120,000 futures of the bare pool: about 2,100 faults, against 430 waits |
| **Pages that visits keep no longer count as on their way** | Collecting 13,000 finished results, 2 to 3 s before and 0.75 s after |
| A heap discards 16 runs in a call, and short runs do not keep it at its limit | 136 calls to 45 |

The third was a bug. The node that hosts visits kept 540 pages of queues, and so took its link for full. With 2,048 it would have made no guess at all, for the rest of the job.
It showed only as a scan that went a page at a time on an idle link. We first blamed the allocator's short runs, and made them longer, which by itself gained nothing.

Placement once sent the collector to another node, by an order that was meant for workers who had stopped meanwhile. Such an order now spares a node's oldest thread.

## A task's input

A worker of `kt_for` takes every *n*th read. The same search finds its pointers a fixed step apart, and the allocator's records say how long each block is.
In `minimap2 -c` on four nodes, steady misses of input fell **from 900 to 80 a second**, and pages moved from 138,000 to 124,000. Guessing the length from the last miss had left half of the misses, and moved 172,000.
The first two searches found nothing: the thread had only an index to its record, and then we took its stack's copy of the pointer for the source.

All input leaves the node that loaded it. Text of four letters now travels at two bits each, and is packed and unpacked at 10 GB/s.
With links of 10 MB/s, that minimap2 took 19.5 s against 24.6.

## Where it stands

On 32 machines **racon now finishes, in 509 s, which is 3.8x** (one run, at `b43d731d`). The aim is 8x. Its parallel phases keep 110 to 220 cores busy, but its one thread lost 142 s in making windows, and about 85 s
after the workers had ended. The first is largely stores to reused blocks. A trace on four cores had shown those, and we wrongly put them at 10 to 20 s at full size.

On four nodes of 8 cores, with 32 threads and default options, in seconds. Old and new ran in turn, and other work landed between them too. Every answer was the native one.
The host took much CPU time from the runs with a star.

| | Native on 8, one run | `8a4011b0` | `b43d731d` | Speed-up | Aim |
|---|--:|--:|--:|--:|--:|
| racon, 8 Mb | 50.3\* | 37.2\*, 26.6\*, 22.9 | 38.0\*, 24.5, 24.1 | 2.1, or 1.7 by an earlier native 41.9 | 2.4 |
| `minimap2 -c`, 20 Mb | 51.1\* | 43.6\*, 33.1\*, 31.6 | 52.9\*, 21.5, 24.9 | 2.1, or 1.7 by an earlier 42.3 | 2.3 |
| hifiasm, 6 Mb | 57.9\* | 56.2\*; 44.0 on another host | 42.5 | 1.4 | 1.8 |
| SKESA, 3 Mb | 57.2 | 46.8 on another host | 49.5 | 1.2 | 1.6 |
| bowtie2, 2 Mb | 33.0 | 40.5 on another host | 44.9 | 0.7 | 1.5 |

**Every row misses its aim, and only minimap2 gained**: its misses halved. racon's did not fall with one thread for each core, and its windows take 1.2 s where they took 0.5. We have not found out why.
Our first native runs were made four at a time, on cores of their own. That slowed them by a tenth to two fifths, so we set them aside.

One node of 32 cores is as fast as native on them (`8a4011b0`, one run each): racon 14.3 s against 14.7, SKESA 22.4 against 23.5, and hifiasm 24.1 against 24.8.
There 8,192 threads, spread on four nodes, were made in 2.2 and 1.7 s, against 0.4 and 0.3.

## What failed

- **Keeping a worker's scratch pages from other nodes' guesses** (the commit of that name). Waits stayed at 236,000, and the collector's rose from 385 to 628.
- **Not splitting racon's records ahead of strides**: 236,000 waits, against 199,000.

## bowtie2 is not cured

Its reader is no longer the limit. A worker waits about 70 times for each batch of 8 ms: 45 times for the batch's buffers, 10 for the output's lock, and 9 for counters that all threads add to without one.
Even if a batch's buffers came in one miss, we estimate 1.4x on four nodes. So we did not build that.
