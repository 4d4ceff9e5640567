# Teams of a thousand threads

**The problem.** minimap2 and hifiasm make 1,024 threads for every loop, and one thread then collects what they leave. [On 32 machines](rehearsal-on-machines.md) minimap2 never reached its first overlap.

Unless a figure says otherwise, it is from **one run** on four cores of a busy host, with nodes 1.4 ms apart at 200 MB/s. Those cores are shared by up to 32 nodes, so trust counts and large ratios only.

## The floors

| Seconds, on 32 machines of 8 cores | Native | Stays on one node | Parallel, on 256 cores | Copying its index, at 190 MB/s | At best |
|---|--:|--:|--:|--:|--:|
| minimap2 | 1,145 | 125 | 32 | 63 | 5.2x |
| hifiasm | 1,710 | 387 | 40 | not measured | under 4x |

So minimap2's target of 8x is beyond even a free network, which would give 7.3x.

## Scouts

minimap2's sort reads and writes 21 GB in 83 core-seconds, so one link can feed less than one core. Spread, it took 63 and 91 s, against 10 to 18 natively. But a trial of 1,024 threads stakes 14 s.

Now 32 go to one other node, and the first keeps its directory and enough threads for its cores. The rest follow at once if the scouts find a table, and soon if the scouts' work for each byte promises two nodes' worth.

| The scouts fail if | What happened |
|---|---|
| They have not gained by the time that their stake is spent | minimap2's mapping was never spread: 35 s, against 29 when spread by order. Eight threads warm up too slowly |
| They fight with the first node, or mostly wait to write | On 32 machines the sort was spread after all. It reads each page before it writes it, so its waits looked like first copies |
| **They fight, or fill a fifth of the link to little effect and keep what it brings** | The sort stayed on two nodes of two cores: 10.4 s, against 9.8 on one node and 13.8 spread |

Scouts still misjudge. In a small minimap2 on two nodes they kept the first two of its four batches gathered. So a failure is retried after twice its cost, and after four all threads go.
Three further faults spread that sort: a promise of twice the speed of a team's first moments, a trial that began while the team was being made, and a heap that was just over its node's mark.

## The collector

For each worker, minimap2's output stage took about 8 misses for results, 3 in our allocator, and a discard or two of 6 ms. That would have been most of a minute for each of eight batches.

| Option | Verdict |
|---|---|
| An exiting thread pushes what it has written | Not built. Most of that is scratch memory, and many teams' blocks are never read by their maker |
| On a miss, fetch the same offset of every heap | Not built. It would write-protect the next team's live slabs |
| **An exiting thread lists its slabs, and each miss among them buys 2 MB of such lists** | With 256 workers, from 1,110 misses for a batch's results to 65. Other batches took from under 10 to 281 |
| Discard in the background | Not built. The allocator would need a fence before each reuse |
| **Return blocks to many heaps in three rounds: inboxes, records and one discard** | 308 discards that took 1.9 s became about 90 calls that took 0.2 s |

The two were built together, and the counts tell them apart. A pool's threads do not exit, so a serial stretch that keeps missing is sent all small blocks instead. That was not timed by itself.

On 32 machines racon's serial `windows` still took 142 s, against 8 natively. Its misses were stores to new blocks. We take those for freed ones of which idle nodes had copies, which no gathering drops.
It then took 70 s to collect its consensus. Such a stretch's misses now take whole extents. A model of it takes 0.55 and 0.51 s, against 1.08 and 1.11; 0.3 s of each passes before the stretch is noticed.

## The maker, and the end of a loop

A model has 1,024 threads take 16 sleeping tasks each from klib's `kt_for`, three times over. It cannot take less than 2.6 s.

| Change | Nodes | Seconds before it | After |
|---|--:|--:|--:|
| New threads wait until their team is complete | 16 | 14.1, 8.2, 5.5 | 8.8, 4.9, 5.4 |
| A node joins a split page that several of its threads read through | 32 | 14.0, 7.6, 6.7 | 7.4, 6.1, 6.3 |
| And tells the others not to split it again | 32 | 7.4, 6.1, 6.3 | 5.8, 4.3, 5.4 |

Workers read their maker's stack, so once they ran, each further thread cost it up to 20 ms. And a thread that steals work reads all 1,024 counters, of which more went stale than it could fetch.

**A wrong guess:** that the slow maker was waiting for a core. Makers now go ahead of other threads, which gained nothing there (34 s against 29). We kept it for collectors, which share a core with four workers, and have not timed that.
A pipeline that began while the job was spread was dealt to other nodes, where `clone` is a round trip. Makers now go to the first.

## Brief teams

hifiasm indexes with thousands of teams whose threads run for under a millisecond. Those are no longer tried, and three that lose in a row gather the job. On 32 machines it stayed gathered, with six short trials in 310 s.

| Microseconds of the maker's time for each thread | Natively | On one node |
|---|--:|--:|
| glibc keeps five stacks | 44 | 126 |
| It keeps all | 23 | 67 to 75 |

The environment could ask for that, but the program would see it. So the loader changes glibc's variable.

**Another wrong guess:** that first touches made minimap2's indexing slow. Filling up to seven pages ahead of a growing array gave 5.8 and 6.0 s, against 6.0 and 5.7, and was not kept.

## Flapping

racon's pool stalls for seconds when it runs out of work. It was gathered, and spread again at once, four times in a row. Each such regret now triples the stake, and a crowd that has gained bears a longer stall.
Both racon and the stand-in were also gathered within 6 s of being spread, while pages were still being split, so a large crowd now has 10 s to settle. Only models check these.

A job on a few nodes could never widen, because phases were sampled only on one.

## Whole runs

minimap2's overlaps of short reads, in turn with `8a4011b0`, which lacks much other work too. Every answer was right.

| Seconds | Before | After |
|---|--:|--:|
| 512 threads, two nodes of two cores, default options; 8 natively | 23.4, 19.8, 19.4 | 22.9, 20.4, 19.1 |
| 256 threads, eight nodes, spread by order | 28.8, 27.8, 30.4 | 28.9, 27.6, 32.1 |

**So at this size there is no gain.** The four cores are busy with six misses for each task, at the arrays of results, and the collector's waits hide behind those.

The rehearsal on a host of 32 cores, as 32 nodes of one core, with its inputs cut to about a third. One run each; the later ones gave the native answer.

| Seconds | Native | `704000b6` | `0d1818b0` | Share of native speed |
|---|--:|--:|--:|--:|
| The stand-in | 32 | stopped at 70 | 63 | 51% |
| racon | 18 | stopped at 70, after 19 layouts | 75, with 2 | 24% |
| minimap2 | 15 | stopped at 70 | 63 | 24% |

**The target is 80%.** The first column's host was short of CPU, and the commits differ by much other work. In the later run minimap2's sort was still spread, by its second party of scouts, and lost 9 s.

On 32 machines minimap2 now ends, with the native answer, in 503 s: **2.3x**, in one run. The scouts twice kept its sort gathered. But the heap then grew from 24.6 GB to over 27.8 and outgrew its node, so it was spread after all.
The sort and the statistics took 108 s, against 21 natively. The index took 80 s to copy, and each batch then took over 20 s.

## hifiasm's rounds

On 32 machines at about `a4640b46`, one run was stopped after 1,100 s, in its second round of four. Those machines were about 1.6 times slower than the native run's.

| Phase | Seconds | Natively | What held it |
|---|--:|--:|---|
| count | 200 | 100 | Gathered. Each of 300 batches makes 1,024 threads |
| index, each time | 244 to 251 | 57 | The same, with four teams for each batch. 2.3 cores were useful and 2.0 wasted |
| correct 1 | 274 | 611 | 30 s to copy the index, 40 s on over 200 cores and 50 s on about 90. Then 150 s of light passes, with most of its 21 layouts |
| correct 2 | over 137 | 329 | No more than 156 cores were busy |

**So 2.5x is out of reach while a thread costs what it does.** The target is 684 s, of which the phases that cannot be spread take 387 natively with 8 threads. On four cores, 1,024 threads made a small index take 1.8 times as long
natively, and 2.4 times on one node. Each thread makes four calls to the origin and wakes a host thread twice. A cure would hand out ids in batches, and run a new thread on the host of one that exits. It is not built.

| Change | Result |
|---|---|
| A team stays one while the layout changes for it | Kept. Here and on the machines, round 2 was spread by its record and gathered at once by another team's. We put that down to a pause of its maker, which looked like a new team. A unit test checks that much, and no whole run does |
| The thread that empties a large inbox goes first for a core | Kept, **and not measured**. Behind 1,000 others it waits 2.5 s, in which minimap2's sort frees about the 3 GB by which its heap outgrew the node |
| A page that was fetched for visitors stays for 4 ms | Not kept. The model below took 8.8 s for 8.7, and with arrays 20.9 for 15.0, on a busier host |
| A large crowd may fight for a fifth of the job's age | Not kept. It was for racon's two gatherings, which came in a step of tiny tasks that is probably best gathered. It also failed three models |

**In both programs the longest waits are for a thread's own counter.** Once any thread of `kt_for` steals, the counters' pages stay whole, and every other task begins with a visit to the first node.
In a model on 32 nodes with 32 sleeping tasks for each of 1,024 threads, which cannot take less than 6.5 s:

| Seconds | With visits | `--visits never` |
|---|--:|--:|
| Counters alone | 8.7 | 9.8 |
| And two arrays of results | 15.0 | 11.0 |

A visit took nearly three tries on average, since stealers and nodes that had given up visiting kept taking the page away.

## Programs of new shapes

A test program, which was not kept, builds an index by counting, summing and filling with atomic additions, and then maps four batches. It uses a pool with barriers, or OpenMP.
These are single runs on a quiet host of 32 cores, at `41f51b79` with default options and nodes 1 ms apart. All gave the native answer, which took the pool 17.5 s on 32 cores.

| Threads | Nodes x cores | Seconds | Of those, until the index was built | A warm batch; 4.2 natively |
|---|---|--:|--:|--:|
| A pool of 1,024 | 32 x 1 | 30.6 | 4.2 | 5.5 |
| OpenMP, 1,024 | 32 x 1 | 29.4 | 5.2 | 5.5 |
| OpenMP, 1,024 | 8 x 4 | 26.0 | 2.2 | 5.8 |
| A pool of 1,024 | 4 x 8 | 26.4 | 1.5 | 6.1 |
| OpenMP, 32 | 4 x 8 | 28.0 | 1.1 | 6.7 |

With 1,024 threads, scouts kept the index gathered, and mapping was spread once, within half a second. With 32 the job was gathered needlessly once, for 0.1 s.

## What is left

- Check on machines that minimap2's sort now stays gathered.
- Brief threads, and the counters of threads that steal.
- A maker that sleeps on a mutex in the middle of its loop may still be taken to have finished its team.
- The index is copied only once it is missed, and nearly all cores wait for it.
- Each task's stores to the arrays of results miss, since a thread has too few tasks for its stride to be learnt.
- The stand-in's `contigs` copies its graph to every node for 4 s of work. To gather it would move as much through one link.
