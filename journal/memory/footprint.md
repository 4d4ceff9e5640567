# What a program is told of its memory

The problem: a program with 12 GB on 32 nodes was told that its peak was 310 GiB, and programs size their work by that. Each node counted its frames, copies and all, and the
peak was the sum of the nodes' peaks. So a heap that had only moved from node to node counted twice, too.

## Now

| Option | Verdict |
|---|---|
| Go through the extents when asked | Nothing on a fault's path, but half a million extents on a node of 128 GB, for each `getrusage` and each reading of the process's CPU clock. Not built |
| A ledger of pages made and destroyed, which migration would not touch | Exact even for pages on their way, but every transfer would have to say whether its pages had been counted. Not built |
| **Each shard keeps a tally** of its dirty, clean and copied pages | Chosen. A step that changes an extent's holdings counts the bits of six words, under the lock that it has anyway: no atomic, lock or message. The evictor uses the same tally, and a fork no longer surveys the node |

A page counts at its owner. One that is on its way counts nowhere, or twice if it passes between two nodes' answers.

## The peak

| Option | Verdict |
|---|---|
| The launcher sums the heartbeats | They are a second apart. It would miss short peaks, and count twice whatever moved in between. Not built |
| Ask all nodes before each `munmap` | Exact, and what Linux does with its own counter. But it is a round trip to all nodes for each call. Not built |
| **Ask once a node has freed enough** | Chosen: 8 MiB, or its share of a 64th of the peak if that is more. Filling that takes far longer than asking. In between, a node's own share is a floor, which is exact while the job is on one node |

Every count is also a floor, and so is the sum at a checkpoint's cut. Each node keeps the highest figure that it has heard, and answers are merged by the maximum, so it never falls.
The checkpoint's layout is as it was. A job from an earlier release keeps its inflated peak, since a peak must not fall.

| MiB, in `peak-memory-counts-every-nodes-copies` | Native | Before | Now |
|---|--:|--:|--:|
| A table that four nodes read | 49 | 196 | 50 |
| The peak, with 32 MiB that were freed unseen, after a killed worker | 81 | | 82 |

The figures are the same on nodes of 40 MiB, which evict.

## What still differs from Linux

- Pages that are filled ahead of their use count, as do untouched parts of a huge frame. So does anonymous memory that was only read.
- Pages of zeroes and of files that eviction or a recovery drops cease to count, and a peak just before that is missed unless something counted it.
- `VmPeak` is the larger of the present size and the resident peak. No record is kept of addresses that were mapped, never touched and unmapped.
- A child's peak is 0 in `wait4` and `RUSAGE_CHILDREN`, and so is a forked child's own. It never came from the nodes' figures.
