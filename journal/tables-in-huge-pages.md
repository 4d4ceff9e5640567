# A large table in huge pages

A hash table of 6 GB under `MADV_HUGEPAGE`, updated at random, took 1.3 to 1.6 times as long on one node as natively. We ignored the advice.
Our own speculation gives few huge frames to such a table, since it stops when frames are slow to get or are not seen to fill up, and the
thread that collapses small frames later has only a thirty-second of the cores. A checkpoint then undid even that. The first store to
each 256 KiB unprotected just that much, and the kernel split the frame: a table of 1,000 MiB went from 248 MiB of huge frames to 4.

## Taking the advice

| Option | |
|---|---|
| Speculate more boldly everywhere | Sparse heaps pay for it, and it has doubled the memory of real programs before |
| Make the advice part of the mapping | It would reach every node and survive a restore, but the protocol for mappings would change for the sake of a hint |
| **Remember the advice on the node that was given it** | Fresh huge frames are only made while a job is gathered, and then there is one such node |

We built only the last. Where a program has asked, a first touch gets a huge frame whenever the node has room.

## Through a checkpoint

We could have collapsed the frames again more eagerly, but that copies the table after every checkpoint, while faults wait. Instead they are
never split. The kernel can protect and unprotect a huge frame whole, so the first store saves all eight of its extents and unprotects them in
one call. The same table now has all of its huge frames before and after. The next checkpoint saves 2 MiB for that one store, so this
too is done only where the program has asked.

Our first test was a guest that the conformance suite kills at random. It passed even when we left out the step that marks the other seven extents as changed.
A test that waits for six checkpoints before the kill fails every time without that step, and is the one that we kept.

## Figures

`table THREADS 6000 UPDATES`, in turn, on half of a busy shared host. All answers agreed. The times are whole runs, in seconds.

| | Native | Before | After |
|---|---|---|---|
| One node, 8 threads, 1,000 million updates | 6.5, 7.0, 6.4 | 8.8, 8.6, 11.5 | 7.1, 6.5, 7.2 |
| Four nodes, 4 threads, 700 million, one checkpoint early on | 13.2, 9.4 | 15.9, 17.4 | 13.3, 14.7 |

On one node the medians are 1.35 times the native one before, and 1.08 after, where we aimed at 1.05. Once the table is filled, the updates are
no slower than natively. What is left is the first touches, which took 0.5 to 0.85 s against 0.2 to 0.4 s, and once 3.6 s, natively. The
pairs on four nodes, 1.01 and 1.56 times the native time, are too few and too noisy to judge by: in this virtual machine, memory that has been
idle takes seconds to touch.

A host whose setting is `always` is not treated as if the program had asked. After a restore, or a visit from another node, frames still come
back only by collapsing, and a restore forgets the advice.
