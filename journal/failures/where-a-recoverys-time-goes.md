# Where a recovery's time goes

## The problem

On 32 machines with a 12 GB index on each, a destroyed one cost about 70 s. An earlier attempt had survivors keep the pages that [had not changed since the cut](../memory/unchanged-since-a-moment.md).
It still cost 57 s, with 37 GB of copies kept out of some 380, and nothing said why. Its code is lost.

So the log came first: each stage of the launcher's work, the bytes that were loaded, and how long the job was below its pace. `scripts/bench-setback` reads those.

| 32 local nodes on 4 busy cores, 2 ms, 10 MB/s, 256 threads, 128 MiB; seconds, one run each | Silence | Halting, ending | Opening | Starting, files | Loading | Copies | In all |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before, with a checkpoint from before the copying | 8.1 | 0.2 | 1.1 | 0.4 | 0.2 | 16.1 | 27.2 |
| After, with one from after it | 8.3 | 0.2 | 1.1 | 0.3 | 0.6 | 1.2 | 12.3 |
| After, with one from before it, 1,024 threads and 96 MiB | 8.7 | 0.3 | 1.1 | 0.5 | 0.2 | 1.6 | 13.1 |

On 32 machines of 8 cores, the stand-in that writes was back at full pace 13 s after a machine was destroyed, of which 8 were silence. It kept 41 GB of copies and read 1.3 GB. That is one run, and its copies were about 1.3 GB a node:
12 GB on each has not been tried. With 128 local nodes on four cores and 32 MiB each, it took 24 s.

**Forming the epoch and loading were never the cost. Copying again was.** It also misled placement: with all threads stalled, it gathered them on one node, and then sent scouts twice.
With the copies in place it did not gather.

Our guess at the 57 s: a copy that arrives after the cut counts as changed, and copying took 80 s of a phase with a checkpoint every 30. We cannot check that.

## Which pages may be kept

| Option | |
|---|---|
| Those that were watched since the committed cut | It needs a moment for each cut in flight, and a proof that no way of changing a page is missed. It loses every copy that came later, and every page that moved unchanged |
| Those that rebuild a block with the block's hash | No change of format. But one dead or changed extent spoils 2 MiB, and packing would have to be repeated bit for bit |
| **Those that have the chunk's own sum** | 17 more bytes in the index for each extent, and one more pass of BLAKE3 over what is saved. History does not matter, so the kept pages are only a cache, and a bug in keeping them costs only time |

## How they outlive the worker

| Option | |
|---|---|
| The worker stays, and is reset | Every part of it would need a second life. Nothing would prove any longer that the old threads are gone |
| It forks | That copies the page tables, and the window is left out of forks |
| It is stopped, and read | It keeps its sockets and files, and any `SIGCONT` wakes its threads |
| **It clones a process that shares only its memory** | No copy, and the worker is killed as before. The next worker reads, checks and installs about 0.9 GB/s on each core |

## How copies become known again

A read without content through the ordinary protocol would take four messages for each extent and node, and a new flag in every miss. Instead all transfers stop, as for a cut, and each node tells each home
and then each owner once. A test shows that every shard ends up equal to what a read would have made, so there is no new state of a page. A home that has yet to hear of a transfer's end refuses, and that copy is dropped.

## Nearly full nodes

The trustee's pages are outside the budget, and no evictor can see them. So rather than give them up when needed, nobody uses any unless every node has room for them beside its shares, below the level at which it evicts.
Otherwise the trustee is gone before the first page is loaded.

## Freeing, and the exit

Each holder of an extent answers whoever discards it: 32 answers for each extent of a copied table, to one node, 256 extents at a time. Now a discard of more than that goes to the homes, with one message each.
On 32 local nodes 2 ms apart, `munmap` of 24 GiB with a page in each extent took 2.86, 2.91 and 2.65 s before, and 0.69, 0.53 and 0.61 s after, in turn on a busy host.
For 256 MiB that all had copied it made no difference, 0.50 and 0.53 s: there our four cores were the limit.

What is left of the exit is mostly the kernel's freeing of the worker's pages, on two cores at most: 0.35 s for 3 GB here. The launcher waited up to 3 s for that. On standing nodes a trustee now takes it off the path:
ending two workers of 2.3 GiB each took 0.27, 0.21 and 0.37 s before, and 0.11, 0.16 and 0.12 s after.
On nodes that end with the job we still wait, or the next job would find its machines full.

## A thread that destroys what a crowd has made

On 32 machines Canu's overlapper spent its last 22 s of 156 in one thread, which deletes 1,024 work areas. We took that for the cost of `free`. A trace of 128 threads on 8 nodes, 2 ms apart, says that most of it is not:

| Of 2.25 s, or 18 ms for each area | Share | |
|---|--:|---|
| The program's own loads | 54% | It reads one object and scans two arrays of 1 MB in each area. Each is a miss or two, one after another |
| Discards | 25% | One call for three to five heaps, of 17 to 22 ms: a search, a count of the footprint, and the owners' freeing, in turn |
| The allocator's records | 16% | |

Every area is at the same offsets of its own heap. So we tried having a lone thread's miss at the same page of many heaps buy that extent in 32 more. It is the commit "Try fetching one place in many heaps for a thread that runs alone".

| Seconds, in turn, on four cores | Without | With |
|---|---|---|
| Canu, 512 threads, 8 nodes, 2 ms: in all | 19.1, 19.7, 18.4 | 17.5, 17.5, 17.8 |
| Its last phase | 6.4, 7.3, 6.1 | 5.1, 4.8, 5.9 |
| hifiasm, 64 threads, 4 nodes, 1 ms: median and range of eight | 10.2 (10.0 to 10.7) | 10.5 (9.9 to 11.9) |

One program gains and one seems to lose, so it was taken out. Two earlier forms, which began at the third heap, left racon as it was or 4% slower, and cost hifiasm as much. We did not find out why hifiasm loses.

## What a checkpoint costs a split page

We meant to keep all pages split through a cut. With one every second, on four nodes 1 ms apart, `hot-page counters` lost 6% and `tasks` 4% (one run each), which is 0.1% at one a minute. So only
[a lock's page](../../docs/split-pages.md) is split again at once. `results` was *faster* with the checkpoints, 11 s for 19, with a fifth of the splits: its strides split too much.

## What went wrong

- The fault campaign said that old threads ran in the next epoch. Its watcher holds the worker's `/proc/PID/mem`, which now outlives the worker, and took a freed counter's zero for a store.
- Nothing else failed, so we broke it on purpose: without the check of the sums one of the new tests fails, and without the message to the owners two do.
- At first only the program's pages counted as a trustee's memory, and not the copies of a checkpoint that was being saved. That was found by reading, and has no test.
- The first case of a busy disk held on the old build. Its busy spell was shorter than the old deadline.

## Next

1. The first checkpoint after a recovery saves everything again. A worker that has loaded its own part could take that index as its base.
2. *Opening* is one second of waiting for the silent node's store. It could be asked during the silence.
3. What policy had learnt is still lost: which pages to split, which locks to visit, and each team's site.
4. A drain now costs mostly its checkpoint, so the steward's price of trying without a slow node is too high.
5. Restored copies get huge frames only afterwards, one block at a time.
6. That lone thread now has [its own page](../scale/one-thread-after-a-team.md#destroying-a-crowds-work-areas).
7. Not begun: committing on the nodes' own disks with the shared copy behind; input and output that bypass the launcher; more than 9,556 threads; counting page tables in the budget; choosing the faster network.
