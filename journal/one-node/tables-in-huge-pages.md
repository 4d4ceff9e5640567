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

## On separate machines, for minutes

Those runs were too short to hold a checkpoint at the default pace. So we ran `table 8 6000 20000` on three groups of four virtual machines with 8 cores, with default
options. Each group ran it natively, on one node and on four, in that order. All answers agreed.

| Seconds | Native | One node | Four nodes | Their checkpoints |
|---|--:|--:|--:|---|
| First group | 134 | 117 | 103 | One, which cost 2.7 s |
| Second | 147 | 135 | 145 | Two, which cost 3.2 and 3.0 s |
| Third | 115 | 102 | 98 | One, which cost 2.5 s |

The targets of 1.05 and 1.1 times the native time are met, but **nothing here is faster than natively**. These machines share their memory's bandwidth with others, and equal tenths of one
run differed by up to a half. The checkpoints' own costs say more: 2 to 4% of each run, with pauses of 10 to 13 ms. This table packs to a fifteenth of its size, so a fuller one would take longer to send.

## The host's own setting

Where the host's setting is `always`, a native program gets huge frames without asking. We left such a table to our speculation, and it got half of its frames at most.
A mapping of a gigabyte or more is now treated as if the program had asked. Smaller ones are not, since they may be the heaps of threads, where one store should not put 2 MiB in the next checkpoint.
The same table without its `madvise`, with 3,000 million updates on one node, in turn:

| Seconds | Native | Before | After |
|---|---|---|---|
| One machine | 19.1, 19.5, 16.1 | 28.3, 26.5, 22.9 | 20.8, 18.4, 17.3 |
| Another | 16.5, 16.5, 15.9 | 26.7, 24.0, 22.9 | 19.4, 17.5, 17.9 |

That is 1.44 times the native time before and 1.08 after, in the median, of runs that last under half a minute. We did not run the real programs on such a host.

## After a restore

A restore loads small pages, and it forgot the advice. So frames were collapsed slowly, and every checkpoint split them again. We killed a worker 24 s into a run on two nodes of one machine,
with a checkpoint every 12 s, and watched the kernel's count of huge frames.

| | Of the 6 GB | The whole run, s |
|---|---|---|
| Before | Never more than 3, and none after each checkpoint | 102, 99 |
| With the advice in the checkpoint | 3 or 4 after a minute, and they stay | 81 to 113, in six runs |
| **And collapsed without a rest, where the program has asked** | All, within 16 to 26 s | 70 to 91, in four runs |

The runs were on four machines, whose speeds differ by more than these rows do. Frames that a visit from another node has split come back in the same way, but we did not time that.
