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
