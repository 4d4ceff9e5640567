# The directory's rate, again

## The problem

[Handling messages in interrupts](../several-nodes/scheduling.md) cut the slowest misses of a busy node tenfold, and halved the rate of `scripts/bench-paths directory`.
The aims were a million misses a second on one host of 32 cores, and a busiest shard of twice the mean. **We won back what was lost, and missed both aims.**

Unless it says otherwise, a figure here is from a quiet virtual machine of 8 AMD cores, with 256 threads and 250,000 pages for 3 s. It counts the program's accesses,
whose results are all checked. Such machines differ by a fifth and more, so only figures in one row may be compared. Packets are TCP segments for each request,
with bare acknowledgements and setting up included.

## Two causes

The one that we expected was the cost of a signal and a packet for each message: 4.9 packets for a request, and in a profile on a shared host nearly half of each send went in raising the signal.

The other showed in the waits. With 256 threads that do nothing but miss, at 30,000 misses a second, a miss should take 8 ms, yet the median was 0.7. So most threads were not waiting
for a page at all. We read the reason from the code: a thread that takes an interrupt is charged for the messages that it handles. It then looks as if it has had its 100 us, is preempted, and goes
behind every reply. Few misses were under way at a time, so there was little to put in one packet.

## What was tried

| Design | 8 nodes of one core | 4 nodes of two |
|---|---|---|
| None | 61,000 to 73,000 a second; 4.8 to 4.9 packets | 33,000 to 38,000; 3.7 packets |
| Poll and send when no thread with a reply is left, or after 100, 250 or 600 us | 78,000, 109,000, 86,000; 3.6 to 4.2 packets. One run each | 33,000 to 35,000: nothing |
| Go on while *any* thread waits for a core, and put off timers and preemption, for 125, 250 or 600 us | 67,000, 78,000, 88,000; 3.7, 3.0, 1.9 packets. One run each, with pages being split | 33,000, 47,000, 69,000; 2.9, 2.1, 1.5 packets |
| **The same, for a time that adapts** | **115,000 to 141,000; 1.9 packets** | **88,000; 1.4 packets.** One run |

The first design left the second cause in place. The second showed that longer is better here. But a real program may stop missing at any moment, and other nodes then wait for the rest of that time.

**The rule**, in `crates/executor/src/cores/coalescing.rs`, is a network card's adaptive interrupt coalescing. A *batch* begins when more threads have replies than are being made room for.
Guests then run with the sockets' signal blocked, which costs nothing, since the mask is part of the frame that they are entered by. Coherence messages are only queued. The batch ends with one
poll and one write to each peer. It lasts 100 us, and doubles up to 800 while threads keep missing. If they stop, the alarm ends it after twice its time, and the next is short again.
A node whose replies find cores at once delays nothing: beside computing threads the slowest 1% of single misses still took 280 to 316 us.

A core now also prefers a reply that last ran on it, since moving a thread takes two system calls. We did not measure that alone.

## Where that leaves us

Alternated three times with `49ee6da`, which had threads to receive and to send.

| | `49ee6da` | Now |
|---|--:|--:|
| 8 nodes of one core: thousands of accesses a second | 88, 97, 95 | 64, 108, 105; without split pages 87, 114, 101 |
| The same: 99th percentile, ms | 31, 26, 28 | 36, 13, 13 |
| 2 nodes of four cores | 89, 81, 88 | 95, 79, 78 |

The benchmark itself, on a quiet AMD host of 32 cores, with 1,024 threads and a million pages, at `23cc30f`. The runs lasted 4 s, not a minute, and were alternated three times.
The old build's count includes its prefetches. Two of its runs on 32 nodes did not end within the 28 s that we allowed.

| | `49ee6da` | Now |
|---|--:|--:|
| 32 nodes of one core: thousands of misses a second | 253 | **254, 253, 250** |
| The same: 99th percentile, ms; busiest shard | 34; 3.2 | 41 to 44; 3.2 to 3.4 |
| 8 nodes of four cores | 119, 126, 121 | 117, 113, 115 |
| The same: 99th percentile, ms; busiest shard | 53 to 58; 1.4 | 29 to 32; 1.5 to 1.7 |

That is twice the 118,000 to 132,000 of interrupts alone, and no more than we had before them. On 8 nodes the program makes 7 to 17% fewer accesses than it did.

Bare batched messages in the same pattern (`workloads/paths/miss-floor.c`), with no pages, threads or encryption, allow 396,000 to 668,000 a second on the machine of 8 cores.

**The million is missed** because it leaves 32 us of a core for each miss, and we use about 125 on 32 nodes, which have few messages for any one peer in a batch. On 8 nodes of one core we use about 65, and the bare messages alone 12 to 20. The profile of nodes of one core is flat:
sending 15%, receiving 6%, the fault and its signals about 13%, futexes and switches 6%, and page tables 8%. On nodes of four cores, TLB shootdowns take 16%, and a fifth of the time is idle,
we believe behind the locks that are held during them. [One loop for each core](../several-nodes/loop-for-each-core.md) was our second design, and gained a fifth. The next idea is one shootdown for all the recalls of a batch.

## What we only reasoned about

- **Dropping `Done`, or keeping it for a later batch.** It already shares the write that ends its batch. With 31 peers and ten misses in a batch, about three of 22 packets would carry nothing else, and
  waiting for the next batch would save two. That is about 3% of the time, and the page could not move meanwhile. To drop it, the home would have to learn in another way which wanted pages a holder kept back.
- **Homes for the single pages of a hot extent.** The first extent has 9.5% of the accesses, so its home serves over three times the mean on 32 nodes. No hash of extents can change that.
  A hash of pages would make each request for a run of pages into dozens. So it takes entries that move, for hot pages only, with requesters learning where they are. We did not build that.

## No allocation for a miss

A miss made 10.8 allocations across its nodes, and now makes 0.02, which we put down to heartbeats and futex calls. `miss_cost.rs` counts them in a real job, through a preloaded `malloc`.
Each shard keeps a few emptied states and lists, which the model checker does not see as state. The bytes of pages travel in pooled buffers. A poll that finds many messages still grows one list of actions.

The driver locks the shard twice on the faulting thread: to ask for the page, and to unpin it. We checked that by reading. The prefetcher locks it too, and so does the evidence for splitting a page that is fought over.

## Three other targets, all missed

**A migration** took 720 to 860 us, against 690 to 820 for `49ee6da`, where about 360 are allowed. In a trace, the first 170 to 530 us pass before the new node has so much as asked for the stack. Its core was asleep, and these machines
are slow to wake one. The stack and the thread's variables then come while a second core wakes for the thread, and in the four moves that we read the thread was ready at most 70 us before them. So sending them with the thread would gain little, and we did not build it.
Starting the thread on the core that received it gave 777, 817 and 812 us, against 859, 840 and 829. That is too little, and threads that came together would queue for that core, so it was not kept.

**A barrier** of 1,024 threads on 32 nodes 1 ms apart took 65 to 78 round trips, with all the nodes on 8 cores. A trace shows the page visiting each node exactly once, straight from the last. That alone is 16 round trips of the 20 allowed.
The rest is each node's 32 threads taking their turns with the page. Without split pages it took 62 to 72, and with one loop for each core 46 to 48. Only adding at the page's owner, without moving it, could reach 20.

**Reading in order** gave 470 to 910 MB/s, against 620 to 900 for `49ee6da`, rising from run to run for both. Encrypted TCP gave about 1,500. We had meant to copy pages straight into and out of the stream, but the profile says no:
our copies take about 2% of the busy time. The kernel takes over a third of it to clear fresh frames, which a virtual machine must first get from its host. These figures include the pooled buffers above, which we did not time alone.
The next idea is to install into huge frames that were made ready beforehand.
