# Why a miss took 18 ms on links of 2 ms

## The problem

On 32 machines a miss took 18 ms, of which 12.4 were in transit, beside idle cores. The stand-in's shuffle took six times its links' floor. On one host, with `--link-delay` and
`--link-rate`, neither showed: that link lets small messages overtake, and charges nothing for a packet.

The machines' tunnels pass about 28,000 packets a second, and some machines are two or three times slower than others. Bare messages in a miss's pattern reach 95,000 to 210,000 misses a second there.
With 1,024 waiting threads that alone is 5 to 11 ms each. So we built [a switch](../../tools/links/README.md) with those properties, and a measure of each route's queue.

**It reproduced both.** With 32 nodes, three of them slow, the median miss of a shuffle took 18.8 ms. On 16 nodes with two slow ones, a round trip from those two queued for 70 to 84 ms. From the others it queued
for 12 on average, and the median of all was 1.6. Every node is a home, so all waiting threads end up in the slowest port's queue. That queue is made of packets, and not of bytes: a miss took about eight, of which two were TCP's bare acknowledgements.

**Wrong guesses.** That misses wait behind bulk in one connection: they have their own. That a thread is slow to wake for them: receiving and waking were a few percent. That the
[holding back](shuffles.md#fewer-packets) which we had would cover it: that went by a node's own requests, held only reads, and began at 64 under way. A slow home with few requests of its own held nothing, and nor did its peers.

## The options

| Option | Why, or why not |
|---|---|
| A window of a few packets for each route | Not built. A quiet peer looks like a slow one, unless it answers each packet, which doubles them |
| A smaller window in TCP | A socket cannot set one in packets |
| Suppress bare acknowledgements, by leaving a byte unread | Not built. By our reading of Linux it would work, but a sender could then wait 40 ms for one |
| One-way delays | The clocks drift, and a queue that lasts would pass for the distance |
| **Time round trips within ordinary writes, and leave a gap as long as their queue** | It needs no packet of its own, holds nothing on an idle link, and finds the slow machine from both ends |

## What it gives

A quiet host of 32 cores, as 32 nodes on the switch: 2 ms, 100 MB/s and 70 us a packet. "Uneven" has ports that are 3, 2 and 2 times slower. `zipf` is thousands of accesses in 3 s, by 1,024 threads
over 100,000 full pages, half of them stores. `shuffle 1024 1024 2048 700 2048` is in seconds. The shuffle is nearly bound by CPU time there, which hides some of any gain. Each figure is one run of the prototype `738486aa`, and repeats differ by a fifth.

| | `zipf`, uneven | Even | Loopback | `shuffle`, uneven | Even | Loopback |
|---|--:|--:|--:|--:|--:|--:|
| Holding by a node's own requests | 78 | 117 | 383 | 8.5, 10.1 | 4.9 | 3.0 |
| A gap of half the queue, for the pager's messages | 124 | | | 6.9 | | |
| A gap of the queue, for all messages; 12 pages count as a miss | 101 | 149 | 429 | 6.1, 7.0 | 5.1 | 3.1 |
| The same with twice the gap | 118 | | | 6.3 | | |
| The same, but never two writes at once | 136 | 144 | 391 | 5.6 | 5.7 | 2.6 |
| The third row, and rarer tests of guesses | | | | 5.8 | | |
| And the two changes that were left out | | | | 5.7, 5.0 | 4.6 | |

We took the third row. The fifth was better at a slow port, but it would also hold the second step of a hand-over between two quiet nodes, and a lock's speed is the sum of those.
For the same reason a gap ends at the first quick round trip, and is at most 0.5 ms for each peer.

**Twelve pages.** A response of five went on the bulk lane, as a packet and an acknowledgement of its own. On 16 nodes, slices of 20 KB took 5.1 s that way and 4.6 s among the misses, in one run each on a busy host.

## A checkpoint beside misses

Its streams each kept 2 MiB or more on their way. They now leave three times TCP's own measure of the queue between pieces, while misses are passing.
On eight nodes at 40 MB/s and 4 ms, eight threads missed for 8 s, beside checkpoints of 800 MB. One run each, on a busy host. The factor of three was chosen between these, and a checkpoint's own time was not measured.

| Gap, in queues | Accesses | Slowest 1% of misses, ms | All that the links carried, MB |
|---|--:|--:|--:|
| No checkpoint | 8,988 | 25 | 210 |
| 0 | 4,645 | 82 | 1,227 |
| 2 | 6,057 | 38 | 1,113 |
| 6 | 7,036 | 33 | 760 |

## Why a shuffle misses so often

In a trace, four fifths of its waiting was for pages that nobody had asked for until a thread needed them. Running ahead had found many of them. But one guess in 32 was held back as a test,
and each test stalled a whole cohort for a round trip. Tests that keep being passed now become up to 16 times rarer. The shuffle's misses fell from 137,000 to 205,000 to 114,000.

Two more changes gained nothing that we could tell by themselves, and were left out: fetching the rest of a split array that running ahead walks through (7.7 s), and letting a distrusted guess's test last 4 s (6.0 s).

**The first round was the slowest by far.** The array of runs had been split while all threads filled it, and running ahead cannot follow pointers through absent parts. So each run cost three or four misses in turn,
until the page's term ended. A thread that waits for parts in order, and for a shuffle's pages in between, now has the page joined. On six nodes 12 ms apart, on a busy host, `shuffle 192 1024 384 700 384`
took 2.9 to 3.5 s in five runs, against 4.1 and 5.4. Other work landed between those builds. Telling all nodes to keep the page whole gave 2.9 to 3.3, and was left out.

## All of it together

The same quiet host. `45b161d6` ran in turn with itself plus these changes, three times each. Medians and ranges; every answer was right.

| | Before | After |
|---|--:|--:|
| The uneven switch: the shuffle, s | 9.4 (8.3-11.3) | 7.5 (6.3-8.1) |
| Its median miss, ms | 18.0 (16.5-18.2) | 13.7 (11.4-14.0) |
| Its slowest 1%, ms | 245 (238-266) | **268** (246-356) |
| The uneven switch: `zipf`, thousands of accesses | 78 (77-83) | 116 (113-138) |
| Loopback: `zipf` over 300,000 full pages, thousands of accesses a second, 2 nodes of 16 cores | 111 (108-121) | 124 (99-126) |
| The same, 32 nodes of one | 147 (140-178) | 152 (141-168) |
| Loopback: `minimap2 -c` with 5 Mb, four nodes of 8, default options, s | 6.6 (6.5-6.9) | 6.5 (6.3-6.6) |
| Its median miss, us | 373 (347-381) | 385 (381-393) |

So nothing changed on loopback. With their setting up, those runs of 2 s made about 165,000 and 380,000 misses, where the aim is 400,000 a second for each shape.

## What is left

- **None of this has been timed by itself on separate machines.** The switch has no stolen time, and its price for a packet is inferred from one figure. A trace there now shows the queues by peer.
- A shuffle still takes several times its bytes' floor. It asks for nearly every page by itself, spends a second learning to trust its guesses, and ends with whole cohorts idle.
- A table's chain takes all its bytes from one peer, at what one pair of machines carries. That was about 105 MB/s where a machine has taken in 325 from many. Each extent now has [a chain of its own](many-peers.md).
- Copies do not give way. They may have 8 MiB on their way, which is 50 ms on those links.
- A quarter of all packets are still bare acknowledgements.
