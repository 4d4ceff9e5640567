# The pager's targets that we still miss

[The scorecard](../several-nodes/scorecard.md#the-pager) has the figures. This page says, for each target that is missed, where the time goes and what we tried. [Misses in real programs](stray-ticks.md) have a page of their own.
Unless it says otherwise, a design was a trial that was not committed.

## The directory on separate machines

The new pager serves a quarter fewer misses than the old one on 32 machines. **We expected to find too many packets**, since a message has one to itself there. These runs had 4 cores on each machine, 250,000 pages, and 6 s each.

| | Accesses a second, thousands | Packets from the first machine, for each access in the job |
|---|--:|--:|
| `49ee6da`, two runs | 164, 148 | 1.09, 1.18 |
| The new pager, two runs | 124, 116 | 1.26, 1.31 |
| `Done` waits up to 6 ms for another message to the same node | 126 | 1.12 |
| No polling, which leaves the cores to the network's own process | 124 | 1.23 |
| Both | 130 | 1.03 |
| No page held for more than 75 us | 121 | 1.34 |
| No prefetching | 123 | 1.01 |
| No split pages | 134 | 1.21 |

So with fewer packets than the old code it was still slower, and deferring `Done` was not kept. The median miss is a little *quicker* than it was. **The loss is in the hottest pages.** In a trace 39% of all waiting was behind other nodes' turns,
and each of the first three pages took 37 ms to come, which is a tour of all 32 machines. The old code [delegated](../several-nodes/delegation.md) such pages, and carried out loads and additions where the page was. Additions are sent to the owner again now,
but here half of the accesses are loads, and an owner declines while others have copies. Splitting those pages, which are truly shared, costs up to a tenth more. The next idea is to send the loads too, for a word that every node is queueing for.

## The directory on one host

A million misses a second would leave 32 us of a core for each, and [we use about 125](directory-rate-again.md). The profile is still flat: half of it is the kernel's, and no function has 5%. Coalescing and [a loop for each core](../several-nodes/loop-for-each-core.md)
were the two designs. Holds and splitting make no difference here. Without prefetching the program made 18% more accesses, in one run, which is what guessing costs where nothing can be guessed.

## The busiest shard

The first extent has a tenth of the accesses, and an extent has one home. We tried two ways to relieve it without changing that, on 32 nodes of one host, with one run of 5 s each. These counts include setting up.

| | Busiest shard, over the mean | Accesses a second, thousands |
|---|--:|--:|
| As it is | 3.07 | 279 |
| Split every page that nodes queue for, since parts have homes of their own | 2.43 | 179 |
| Hold no page for more than 75 us, so that the hot pages' queues are shorter | 3.04 | 289 |

Neither is worth having. **A hot extent still sits on one shard.** The cure is still an entry for each hot page, at a home of its own. That touches discards, futex routing and the directory's migration, and we did not build it.

## A migration

The thread is not started until its stack and its variables have been asked for, and that took two packets. In us, on an AMD host, in two rounds of 60 moves:

| `49ee6da` | Before | Start the thread first | **Ask in one packet** | Both |
|---|---|---|---|---|
| 383, 413 | 551, 562 | 598, 812 | **357, 436** | 415, 440 |

One packet was kept, though later runs on other hosts did not show so large a gain. In a trace of a move that took 270 us from departure to arrival, 90 passed before the new node was awake, and the thread's own core then had to be woken too.

## Reading in order

We tried six threads to install pages in place of three, and twice as many pages on their way. In two rounds they gave 977 and 888 MB/s, and 991 and 915, against 936 and 778 without and 982 and 911 for `49ee6da`. That is within the noise.
Each 256 KiB takes 50 us to write-protect, 48 to copy and 93 to install, and other cores do all that. What one core must do in order is to copy it, seal it and write it to the one connection, and at the other end to read it, open it and copy it.
The floor has neither copy. The next idea is a second connection for runs of pages.

## One mutex on a slow link

This was met, and is not now. A log of each residence showed it being halved as often as doubled: when the page left, the node's threads were asleep on the mutex, and missed the page only when they were woken.
**A sleep on the mutex now counts as a use.** On four nodes of 4 cores that gave 7.9, 9.2 and 7.2 million operations a second, against 8.3, 2.8 and 8.7 before and 9.7, 10.6 and 10.8 for `49ee6da`. It removed the bad runs there, and
doubled the longest wait. Quadrupling the residence in place of doubling it gained nothing.

The other cause is not mended. The page is split in its first moments, before every node knows that it holds a mutex, and a mutex in parts runs in translated code. With `--no-split-pages` those nodes gave 12.6 and 11.8 million, against 4.3 and 4.9.
That is not all of it: later, on a busy host, whole pages gave only 8.8 and 12.0 against 6.1 and 6.5, and `49ee6da` 14.3. At the end the mutex gave 6.0, 8.0 and 6.7 million, against 14.2, 17.8 and 20.1, and its longest wait was 0.46 s.

## Sequential consistency

With 32 threads on 32 nodes of one core, the stand-in took 14.6 s where it takes 8.0 natively, and used a third more CPU time. In a trace on 16 nodes the job was spread for good only after 1.4 s, all of them on one core, and
over half of the waiting was for the page with its queue's mutex.

The controller also used only 14 of those 16 nodes, since it stops at a width with 1.15 threads for each core. **We expected that to be the missing tenth.** But with all 32 nodes the runs took 14.9, 16.1 and 14.4 s, against 14.8, 14.7 and 14.6.
Spreading from the start was no quicker either, in one run on a busy host.

## The CPU time of 1,024 threads

It is 1.05 to 1.07 times that of 8 native threads. Slices of 80 ms gave 1.04 to 1.09 and pinned threads 1.05 to 1.08, against 1.05 to 1.08 beside them, so neither was kept. Natively 1,024 threads use 1.14 to 1.23 times as much, so
the rest is probably the program's own cost for so many threads.

## The size of the code

`policy` has 78 constants, and with `worker` it has 15,116 lines. Both have grown again, with strides, additions at the owner, forked children and larger heaps. We looked for a mechanism to delete, and the one candidate
[turned out to earn its place](stray-ticks.md#what-is-left). Constants could be given each other's names, but that would remove no choice.
