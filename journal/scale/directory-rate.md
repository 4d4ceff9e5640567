# The directory's rate

## The problem

`scripts/bench-paths directory`: 1,024 threads load and add at random, Zipf 0.8 over a million pages. On 32 machines of 8 cores,
1.28 ms apart, it gave 108,922 requests a second, with a median of 4.7 ms and a 99th percentile of 127 ms. The busiest shard
served 3.0 times the mean. The aims are 300,000 there, a million on one host, and twice the mean.

Every thread is always waiting, so the rate is 1,024 over the mean wait. Figures marked *shared* are from eight cores of a very
busy host, in runs of 8 s. They used a copy of `zipf.c` that times each access and reports on 64 of its threads. Most have 32 nodes
10 ms apart, so that the network sets the pace, as it does between machines, and not the cores.

## Where the time went

*Shared*, 10 ms apart, three runs. An ordinary fault is three hops, or 15 ms.

| Pages, by rank | Of the accesses | Of the time, before | Mean wait, ms | Of the time, after | Mean wait, ms |
|---|--:|--:|--:|--:|--:|
| 1 to 4 | 3% | 30-40% | 255-499 | 18-19% | 112-136 |
| 5 to 16 | 2.5% | 9-14% | 92-207 | 4-5% | 35-41 |
| The rest | 94% | 46-59% | 16-60 | 76-78% | 17-27 |

So sixteen pages took about half of the time. Nearly all 32 nodes were queueing for each, and every turn took three hops: `Done` to the
home, a recall to the holder, and the page. Holds were not the cause: such a page is held for 50 us.

A request also moved 1.35 to 1.45 pages, where 0.99 would do (`--no-read-ahead`). It took about four packets.

## What was tried

| Option | Verdict |
|---|---|
| **Name each queued writer's heir in advance** | Kept. A turn takes one hop. `--heirs 0` turns it off |
| **Give a reader among writers the page itself** | Kept with that, and not measured apart. Otherwise every other request would break the line |
| **Guess less where nodes keep taking pages from each other** | Kept: 0.96 pages a request in one run with no link delay, but see below. `--no-long-grudges` turns it off |
| Try [delegation](../several-nodes/delegation.md) on any page that took twice the usual time to come | One run: 51,400 accesses a second against 48,400, and a 99th percentile of 113 ms against 197. Not kept: on a busy node any page can be that slow, and would take the slot of one that is really hot. It was one more condition in `book_fetch` |
| Let `Done` wait for another message to the same node | Only reasoned about. It is a quarter of the packets, but at these rates a pair of nodes exchanges one every 2 ms, and the page cannot be given to a reader meanwhile |
| Move a hot extent's entry from home to home | Only reasoned about. It would even out a minute's counts, and leave some shard just as overloaded at every moment |

Accesses a second, *shared*, 10 ms apart, alternated: **40,000 and 25,800 before; 43,500 and 46,100 after**. With no queues it would be
about 60,000. The 99th percentile fell from 373 and 651 ms to 188 and 169. The median rose, from 16.2 and 17.0 ms to 18.3 and 17.9.
An earlier pair, with heirs alone, went the other way while the host was at its busiest: 36,900 without and 33,600 with.

The stand-in (`lean`, 64 threads spread on 8 nodes, *shared*) took 2.5 to 3.8 s before and 3.1 to 4.2 s after, which is noise there.
It took 18,300 to 19,300 faults before, and 16,700 to 18,300 after.

## Heirs

The rules are in `crates/protocol/src/coherence/heirs.rs`. A bequest may overtake anything, so a node must know whether the page that it
has is the one that is meant. My first rule named an heir only for a node whose request said that it had no copy. The model checker
passed that, and **the simulator found two owners** within 5,000 seeds: a first touch grants pages that nobody asked for, so a node can
come to own a page while its request for it is on the way. The home's own record of the owner settles it, and needs no flag.

I expected heirs to shorten the rounds of a hot lock too. By reasoning they cannot: that page stays for milliseconds, and the next
recall already arrives during its stay. They would also keep futex operations waiting, which are routed only between turns. So a page
for which one has had to wait gets no more heirs until its queue is empty.

## On one quiet host

32 nodes on a 32-core AMD virtual machine, with `zipf.c` as it is. "Before" has both switches off. The short runs were alternated.

| | Requests a second | Median, ms | 99th percentile | Busiest shard |
|---|--:|--:|--:|--:|
| **A full minute**, one run | **228,000** | 3.1 | 40 | 3.2 |
| 6 s, before | 245,000; 255,000; 265,000 | 2.0 | 56-67 | 2.8-2.9 |
| 6 s, after | 277,000; 267,000; 277,000 | 2.4-2.7 | 33-38 | 3.0-3.1 |
| 6 s, 1.28 ms apart, before; one run | 217,000 | 2.8 | 62 | 2.9 |
| The same, after | 248,000 | 3.1 | 36 | 3.0 |
| 6 s, after, as 8 nodes; one run | 131,000 | 6.9 | 49 | 1.4 |

**The million is missed, for want of cores.** They were all but fully busy, at about 140 us for a request where 32 are allowed. A profile
(*shared*, 8 nodes) is flat: receivers 46%, guests 29% and the courier 10%; across those, sending 12%, futexes 8% and page tables 10%.
No one cut would give four times. I did not find out why the minute is slower than the short runs, or why 8 nodes are.

The evidence for long grudges is weak. The minute moved 1.08 pages a request, but the 6 s runs moved 1.3 with them and without, and at
10 ms apart it was 1.5 against 1.7. The run of no length that is subtracted from all of these itself moved 1.1 million pages without the two
changes and 1.4 million with them, in one run each.

## What is still missed

**300,000 a second on 32 machines** has not been measured again, and is very probably still missed. It needs a mean wait of 3.4 ms, and
the *median* was 4.7 ms where three hops take 1.9. Removing every queue for a hot page would leave that. I believe it is the cost of
packets, which pass through user-space tunnels there; neither change saves many. The next idea is to send small messages
through a few relays, so that each packet carries many.

**The busiest shard still serves about three times the mean.** The first extent has 9% of the accesses, against a fair share of 3.1%
for a whole node. Heirs make the figure slightly worse, since they let more of those requests through. Delegating the hottest pages
took it only to 2.5. The cure is still an entry for each hot page, at a home of its own, which requesters learn of and a request for a
run of pages calls back.
