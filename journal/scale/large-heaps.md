# Heaps that do not fit one node

[`bins`](../../workloads/bins.c) hands its whole heap from every thread to every other, in chunks of 1 to 32 KB from `malloc`. With 100 GB and 1,024 threads on
32 machines, it had kept 3% of the cores busy when we stopped it at 150 s. Nobody had traced it. This page is about what was wrong, and about the 240 GB run
of the stand-in, which was repeated with the cures and did not finish. The machines are those of [Scale](../../docs/scale.md). **Unless it says otherwise, a figure is from one run.**

## What the program asks for

100 GB is about 12 million chunks. Each is linked into one of 2,048 bins under that bin's mutex, and all the mutexes lie in 24 pages. Later another thread reads
the chunk and frees it. A chunk stands for about 100 microseconds of work, and for at least two misses. Natively 6 GB takes 17 s on one machine, so all the work would
keep 256 cores busy for about ten seconds, while the cluster needs four minutes for 25 million misses. **Half of the cores could never have been busy.** What could be had
was a run that finishes, and that moves no more than it must.

## Five causes

### A full node stood still

The 3% were the eight cores of the first node, where the threads had been gathered. When that node filled, a thousand threads each asked for room again every 250 microseconds.
That left the evictor no core, and the heap grew by 50 MB a second where it had grown by 800. Those threads counted as asleep, so the placement controller saw no
crowd, and left them there for over a minute.

Now a thread that waits for room counts as stalled, and asks less and less often. And busy threads leave a node whose own pages pass the mark at which it starts to evict.

### There was only one node or all of them

A page of mutexes visits each node in turn, so the more nodes there are, the longer every lock takes. These are the seconds to partition 6 GB, with threads spread by force:

| Native | 2 machines | 4 | 8 | 16 |
|--:|--:|--:|--:|--:|
| 12.7 | 56 | 75 | 75 | over 85; about 200 by the heap's growth |

So a heap that outgrows the first node is now gathered on *a few* nodes. Their speed cannot be foreseen as one node's can, so a trial of all nodes is compared with
what the few had been doing.

| Option | What happened |
|---|---|
| The fewest nodes that hold the heap, one more at a time | Each step moves threads, and each thread then misses its 2,048 open chunks. The first step took about 50 s, in a run whose first node had only 6 GB free |
| The same, after the usual wait for a first trial | The wait was 20 s, and the node was full after 3 |
| **At once, to the square root of the number of nodes, and further only when the heap needs it** | Kept. One move of about 30 s, to six machines |

### Every node copied the whole heap

On eight nodes of one host, 2 GB of chunks caused 19.5 GB of transfers. An instruction that comes back to scattered pages of an extent is taken to be reading a table,
and is given whole extents. A reader of chunks does that too.

I looked for evidence that tells the two apart, and found none that comes in time. By the time that a sample of extents has shown how much of each is used, the rest have been copied.
But one thing is known at once. If a node could not hold all of every extent that it has a part of, it is not looking at a table that it could copy. Then it copies only extents of
which it has missed eight pages. **A heap that fits every node is still copied to all of them.**

At first that rule covered stores too. In the 240 GB run, three threads were moved while each was filling a block of 93 MB, and they missed it page by page for over 50 s while all others waited.

### A node that was three quarters full guessed nothing

It took a miss for every page of a chunk. Now it runs ahead as others do, and acts on guesses that are right four times in five.

### A free cost a miss

A thread notes the blocks that it frees, and sends each owner its share in a batch. With a thousand owners a batch held two blocks for each. Blocks for more than 64 owners now go first
to one of 32 *relays*, each of which collects for a group of owners. An inbox also reckoned every block at the largest size of its range, which is 30 times too much for a chunk of 33 KB.
So it soon seemed full, and the freer did the owner's work, on the owner's pages. It now learns by how much it overestimates.

Collecting by node was the other design. It needs to know where each heap's pages are, which changes whenever a thread moves, so it was not built.

With the last three cures together, on eight nodes of one shared host, 256 threads, 256 bins and 3 GB in nodes of 900 MB:

| | Misses for chunks | At the allocator's locks | Discards | Sent | Counting |
|---|--:|--:|--:|--:|--:|
| Before | 799,000 | 127,000 | 15,100 | 5.8 GB | 17.7 s |
| After | 359,000 | 56,000 | 1,900 | 4.5 GB | 11.9 s |

## The result for `bins`

It finishes, in 744 s, and its own check passes. It ran on six to nine of the machines, kept 9% of all cores busy, took 35 million misses and sent 216 GB.

| Phase | Seconds | Its limit |
|---|--:|---|
| Partitioning | 496 | The mutexes. Their pages are split, and a node spent a fifth of its time in the program and two fifths in the kernel, on traps and wake-ups. The links were idle |
| Counting | 248 | Misses, at two for each larger chunk. A node sent about 250 MB a second |

One node partitioned 0.8 GB a second until it was full, and six together 0.25. So **the next idea** is to keep all threads on one node, and move them to the next when it is full. That pays only if a
thread's open chunks go with it in bulk, and not one miss at a time.

## A mutex beside jump slots

The first rehearsal of the 240 GB run loaded half of its input in 85 s, where the old pager had loaded all of it in 32 s. The loader [no longer moves jump slots](../one-node/code-as-linked.md), so the page
that has them and the stand-in's two mutexes is split. Then a critical section missed the mutex's word, its owner field and its data one after another. If that took 50 ms, the node stopped
believing in the mutex, and the word went round all nodes locked.

Seconds for 1,024 threads to load 1.5 GB on 32 machines of 2 cores:

| Design | Seconds |
|---|--:|
| A whole page, with the slots moved away (`0ad347f`) | 14.3 |
| Split, part by part | over 40 |
| The node that has the word guesses at the 24 parts after it, and others do not; the page waits for a thread that was woken | 25.0 |
| The same, taking even parts that it only reads | 35.6 |
| The same, and never ceasing to believe in the mutex | over 30 |
| **A miss on a mutex, or on anything after it in those 512 bytes, *needs* all of them; and the page waits for a thread that was woken** | **13.9** |

My wrong guess was that the data could be fetched as a guess. But a node that queues for a part is given only that part, and other nodes' guesses took the rest away in the middle of a section.
The three losers were not committed.

## Real programs in half of their heap

Four machines, each limited to about half of the program's native peak: 250 MB for racon and 560 MB for hifiasm. The target is twice the time with no limit. Every run that finished gave the right answer.

| Seconds | racon | hifiasm |
|---|--:|--:|
| No limit | 34, 34 | 81 |
| Before trials of a paging job were made at once | 64, 70, 74, 84 | 126, 166 |
| Every new phase of a paging job tried at once | 116, 138 | not run |
| The same, with another mark for eviction | 75, 87, 88, 93 | 215, 218 |
| Tried at once, but staking twice as much after each quick return (`f62b4c1`) | 93, 106, 118, 129, 132 | 148, and one stopped at 240 for no known reason |
| **Only the job's first overflow tried at once** | **68, 74, 85, 92** | **151** |

So racon misses the target, at 2.0 to 2.7x, and hifiasm met it in its one run, at 1.9x. The immediate trial is for `bins`, whose first node fills in seconds. Given to every phase, it spread and gathered racon each second.
The larger stake stopped that, but kept racon spread while its main thread handed out tasks, which is slower than paging on one node.

## The 240 GB run did not finish

It had default options, 1,024 threads and 32 machines, at about `f62b4c1`. **We stopped it after 11 minutes**, when the time that we had the machines for was up, in the fourth of its phases. So there is no new total, and no checked answer.

| From | What happened |
|--:|---|
| 0 s | Loading, on one node with about one core busy. Threads that wait in calls are not counted as a crowd, so they were never spread to read their own input. Spread by force, a rehearsal loaded in 38 s |
| 104 s | Spread. Three moved threads held everything up, as told above |
| 188 s | A machine was destroyed. **No checkpoint had committed**, and the job began again on 31 at 199 s |
| 199 s | Loading took 84 s, partitioning 33 and the first graph 144. The rehearsal, with no checkpoints and no pages split, took 38, 9 and 84 |
| 452 s | The program freed most of its heap, and was gathered on 11 nodes, then on one, and then spread on six |
| 462 s | Correcting, on those six, with 11 to 29 cores busy and 800 to 1,000 threads waiting for the mutex of the progress counters. All nodes were never tried again |

**The last phase is the open fault.** Its mutex is taken once for 256 reads, about 221,000 times in all, and 190 s were not enough for that. It lies in the page that is split for its jump slots.
I suspect that it is saturated, and that the controller stays on six nodes because threads that wait for a lock are no crowd. Neither was traced.
The earlier run, with that page whole, finished.

Pauses for checkpoints were 138 ms at worst. But the one checkpoint that held anything took 211 s, for 11 GB of heap. Another, made when we stopped the job, failed because a disk was full.

In the rehearsal, holding a node's sends for 1 to 3 ms while it awaited many pages halved its packets, and the graph seemed to grow 30% faster. The rate changes during that phase anyway, so this proves nothing, and it was not kept.

## A third run finished

A stall is a hang until it is shown to end, so we ran the job again at `5c7a378`, on new data and 31 machines. One was destroyed at a moment drawn at random, after about 250 s.
It finished in **1,435 s** with a peak heap of 242 GB, and no base was wrong or misplaced. So the stall is slowness. These are the phases after it had begun again from nothing:

| Phase | Seconds | What we saw |
|---|--:|---|
| Loading | 120 | On one node, with under one core busy |
| Partitioning, and the first graph | 39 and 130 | On all nodes. Most threads waited for pages |
| Correcting | 424 | On six nodes, with 11 to 30 cores busy and about 950 threads asleep on a mutex |
| Partitioning again | 113 | Begun on those six, and widened to 14 because the heap needed them |
| The second graph | 257 | Still on 14, which were full. Misses took up to 18 s, and 140 GB were evicted in all |
| Contigs, and writing | 52 and 12 | Gathered on one node, and spread on six |

Three things are wrong, and none is mended.

- **The mutex is taken about 520 times a second**, which is about one round trip each time. With so many sleepers on each node, it should pass among neighbours far faster. We have not found the miss.
  Its page [is split for the sake of the jump slots](../one-node/code-as-linked.md#the-move-came-back-as-an-option-and-went-again), but that is only half of what this phase has lost in a smaller run.
- **The job did not return to all nodes for 13 minutes.** Probably that is because threads that wait for a lock or a page are not a crowd, so that nothing asked for a trial. Sixteen machines stood empty while the others evicted.
  A heap that has once needed all nodes should probably go back to all of them when it grows again.
- **One checkpoint stopped all threads for over 30 s**, while those 14 nodes were full, and never committed. Most of them had one core busy in user code and their links idle. It ended before we could take a profile.

The nodes' own memory came to 7.3 GB, and their page tables to 12.4 GB, which together is 8% of the heap.

## The runtime's memory

Every node had as many `malloc` arenas as glibc allows, each with its own slack. With one for each core, four nodes on one host fell from 398 MB to 279.
In the 240 GB run, which got past the phase in which its heap is largest, the nodes' peaks came to 6.1 GB, and 9.7 GB of page tables. They had been 14.7 and 15.0.
That is **7% of the earlier run's heap**, where it was 13%. This run had an input of the same size, and was stopped before it printed its own peak.

The target of 3% is missed for the page tables alone. Every node touches nearly every 2 MiB of the heap, and pays 4 KiB for each. Dropping a node's sparse copies would free those tables. That was not built.
