# One thread that goes through what a team has left

**The problem.** On [32 machines](rehearsal-on-machines.md), racon's first thread took 147 s to make its windows, against 8 natively. It took 85 s more to collect their results after the workers had ended.
In both it waited about 300 times a second, with every other core idle.

## Finding it

The samples of those runs had the addresses. The stores of `windows` were scattered over all 8 GB of the reads. Workers had freed half of those, and our allocator was filling the holes, in no order.
Each hole lay in a page of which idle nodes had copies. So **whole extents had to fail**: the heap has 32,000, and the phase had 44,000 misses. Our model had had a small heap, and came back to each extent.

The same holes made the allocator take all of the heap for wasteful. So it also put the tiny blocks of the next tasks in holes, and not [in order](../several-nodes/producers.md), and the collector could not stream through them.

With 1,024 threads and 6 Mb, or 256 and 10 Mb, one host shows neither. We think that the freed reads are then still in the workers' outboxes. It takes many reads for each thread, which four cores cannot align in minutes.
So we ran racon's own binary with a preloaded library in place of edlib's and spoa's kernels, which only reads their input. That *hollow racon* had 24 Mb, and 96 threads on four nodes 1 ms apart.
Its figures are single runs on four cores, from traces, and count waits of over 0.7 ms.

## Options

| Option | Verdict |
|---|---|
| Give out fresh memory in place of holes | Reasoned only. The allocator cannot see who has copies, and the holes are 4 GB that it would never use |
| Discard the holes | They share pages with live reads |
| Recall all copies when a serial stretch begins | Reasoned only. It would destroy a table that the next team reads again |
| **Let each miss buy more of its 64 MiB area** | Built. It doubles, up to 192 pages to carry or 48 extents of rights, so a sparse walk loses a few times its misses at worst. It needs no help from the allocator |

Three smaller changes went in with it, at `a4640b46`, and none was timed by itself. Waste is judged for each tier of sizes. The smallest blocks are copied first for a serial stretch, where 4 GB of reversed reads had been mixed with them.
And a call site may set a block apart for each thread of its parent's team: with 1,024 threads on 32 cores, 13 of spoa's engines had shared each page.

| | Before | After |
|---|--:|--:|
| Hollow racon: waits at the store to a hole | 1,720 | 112 |
| Its windows, s | 4.1 | 1.7 |
| racon on 32 machines, one run each: windows, s | 147 | 34 |
| Collecting after the workers had ended, by samples 10 s apart, s | 85 | under 20 |
| The whole run, s. The second machines were slower: loading took 67 s against 54 | 509 | 410 |

## Pages that nobody wrote, and that kept leaving

In that last run, the page that workers waited for most held a constant string. A trace showed read misses for it on every node, and no store.
Windows and futures point to such records, and a worker that [followed a list of pointers](../several-nodes/producers.md) for a store took all their targets for writing.
It now leaves out any page of which its node has a copy. In the real racon, with 2 Mb on eight nodes, misses at the two such pages fell from 2,550 and 1,500 in two runs to too few to be listed. All misses stayed near 83,000.

## What failed

**Taking a load that strides through a short record for a look-up** (`e222dc11`). Consensus has 8 million misses on the machines, which is about eight for each extent and node, and eight is when an extent counts as dense.
We hoped to fetch extents after two or three. The real racon missed its input 6,300 times against 5,100, so we took it out.

## What is left

| Of the 410 s | Seconds | Why |
|---|--:|---|
| Reversing the reads | about 50 | 780,000 tasks of some tens of microseconds, each with a visit and several misses. By its native CPU time, one node would take under 10 s |
| Idle workers' sweeps, at the end of each of three phases | about 30 | See [pools](../several-nodes/pools.md) |
| Alignment | 80 | Workers read the first thread's stack, and the pool's header, while it stores beside those words |
| Consensus | 135 | Each window reads 30 pages from anywhere in the reads, so 152 GB move |

## Destroying a crowd's work areas

On 32 machines, Canu's overlapper ended with 22 to 35 s in which its first thread deleted 1,024 work areas of 15 MB. It scans 2 MB of each, but those are zeroes, which cost a link nothing.
So all of it was round trips. In a trace of 256 threads on 16 nodes, an area took 17 ms: 40% in discards, a third in the allocator's records, and a quarter in the program's loads.

| Option | Verdict |
|---|---|
| The thread follows its data | Reasoned only. Neighbouring areas are on different nodes, so it would move for each, and then miss its stack, its outbox and the array of areas |
| Copy all small blocks | It was there already, and does not help: the arrays and the records are not small blocks |
| **A longer batch for the collector** (`c12ffa16`) | Its bound was a 16th of a node, with each block counted as 31 MB, so a batch had three to five heaps. Now it is a 64th of the cluster, if that is more |
| **Fetch the same place in other heaps** (`2e02c8a5`) | The commit that [was taken out](../failures/where-a-recoverys-time-goes.md), but only for loads, and only among a hundred heaps or more. So hifiasm's 64 threads never meet it |
| **A lone load from a split page fetches all of its parts** (the same commit) | The array of areas cost a miss for every other area |

With 512 threads on 16 nodes that were 1.7 ms apart; one run each, on four busy cores:

| | The first thread's misses | Of those, in the scan | From the last overlap to the end, s |
|---|--:|--:|--:|
| Before | about 3,300, by doubling the 1,639 of 256 threads | about 1,260 | 7.2, 7.3 |
| The longer batch alone | 1,126 | 928 | 5.0 |
| All three | 548 | 317 | 6.0 |

Those times are bound by four cores that free 8 GB, so trust the counts. On a quiet host of 32 cores, with 1,024 threads on 32 nodes of two cores and 28 GiB, held spread by `tessellate place`, in turn, and with the native overlaps:

| Seconds | Before | With these, and [the stays' cures](../several-nodes/queues-at-a-lock.md#guesses-that-took-a-whole-array) |
|---|---|---|
| From the last overlap to the exit | 18.4, 12.5, 12.6 | 7.4, 9.2, 7.0 |
| In all | 41.3, 31.7, 28.9 | 23.3, 23.8, 22.9 |

No other real program was timed with them. **A wrong turn:** the first trace showed no fetching in other heaps at all. `--placement spread` has no meter, so it knows of no serial stretch.

What is left is mostly the discards, about ten heaps to a call, during which the thread does nothing else. Next: let them go on behind it, and count the footprint during the search.
