# Ninety minutes with a fault every five

No job had run for more than 17 minutes. A leak of memory, descriptors or disk would not have shown, and neither would a fault that leaves something behind for a later one.
**The first long run found one of the second kind, and halted after 55 minutes.**

## The campaign

`scripts/campaign-endurance` runs on each machine. All of them work out the same list of faults from the clock, and each strikes its own processes, so none needs a way to reach another.
The eight faults come in turn: a worker killed, a node killed, the launcher killed, a node paused, a node back with an empty disk, the launcher and its standby both killed, a node
back with an old disk, and the launcher paused. Each outage lasts 20 s or more. The script also does what an operator would: it keeps a standby, and has lost nodes join again. It samples memory, descriptors,
threads and disk, and its check fails if the last third of the run used a tenth more than the first. It does not cut the network, and the launcher's machine and directory are never lost.

The job was the stand-in's `larkspur` profile on a genome of 4.6 Mb, with 64 threads and default options, on eight virtual machines of 2 cores about 1 ms apart. The launcher had a ninth.

We wanted a real native answer, and the largest machine that we had for it has 8 cores. A job that fills 16 cores for 90 minutes would take that machine longer than we had.
So we chose one that took it 71 minutes, and ran a busy loop on each of the nodes' cores to halve their speed. For 10 minutes the job also had a ninth node, which we added
because we had misread its progress, and then drained. The build was a forerunner of `4ae2c86`, with most of [the changes to checkpoints](../scale/checkpoints-of-a-large-heap.md).

## The halt

At minute 40 the launcher was paused, and the standby took over. A paused launcher may wake and write to the job's output file, so a takeover copies that file and gives the copy its name.
But the script, like a shell that has run `exec >>log`, still held the old file, and gave it to the next standby. At minute 55 that one took over, found that its standard output was
neither the job's file nor an empty one, and halted rather than overwrite it. Nothing was lost, but the job stood still until we noticed, six minutes later, and gave the same command again.

Its message went to the old file too, which no longer had a name. So had every message since minute 40. The campaign of short trials had tried both faults, and had not found this.

| Option | |
|---|---|
| Have the script open the log afresh for each standby | That would only hide it. Two standbys that were started together would fail in the same way |
| Never replace the file | The paused launcher could then write into the job's output |
| **Accept a file that has lost the very name that the job's output has** | It cannot be anybody's other file. It is replaced again, since an old launcher may hold it too |

The launcher's own messages now follow the name as well, if the file is open for appending. A test makes three takeovers with files that were opened before the first, and fails without the change.
On NFS a replaced file keeps a hidden name, so there the job would still halt.

## The rest of that run

The same job went on from its checkpoint, still on the old build. It ended 91 minutes after it had begun, six of them halted, and **wrote the same bytes as the native run**. It had met 17 faults; one more
fell while it was halted. We stopped the busy loops for the last nine minutes, so that it would end before the two faults that had halted it came round again.

| All eight nodes together, in the median | First third | Second | Last |
|---|--:|--:|--:|
| Memory, MB | 2,387 | 2,363 | 2,407 |
| Descriptors | 267 | 269 | 268 |
| Threads | 246 | 182 | 248 |
| Disk, MB | 432 | 453 | 435 |

The launcher had 5 to 9 MB and 56 or 57 descriptors. The check flagged one node's store, which grew from 10 to 166 MB, as it did in the next run. Every fault starts new workers, so these figures would show a leak in a
daemon or a store, but not a slow one in a worker.

## After the change

There was no time for another ninety minutes. We ran the same script on the mended code (`12d848c`) and on eight new machines, five times as fast: a fault every minute, a checkpoint every 12 s, and a genome of 1.5 Mb.
It came through the two faults that had halted it, and gave the native answer after 15.5 minutes, 15 faults and 69 checkpoints.

| All eight nodes together, in the median | First third | Second | Last |
|---|--:|--:|--:|
| Memory, MB | 965 | 979 | 975 |
| Descriptors | 267 | 267 | 267 |
| Threads | 186 | 186 | 197 |
| Disk, MB | 193 | 192 | 176 |

**The script's own check still failed**, on one figure of 36. It judges each node alone, and one node's store grew from 11 to 62 MB while its neighbour's fell from 48 to 10. We take that to be the second copy of the first
node's pages, which moves when the nodes are numbered afresh. The check should allow for that, and we have not changed it.

## The check of one node's disk

At 455349f the script ran for 23 minutes on one loaded machine: four nodes of one core, a fault every 75 s and a checkpoint every 15 s. It gave the native answer after 18 faults, and the check again flagged one store, for 22 to 33 MB.
This time every sample was looked at. Each store sits at about 19 MB or at about 37, and steps between the two, both ways, at recoveries. The four medians together were 124, 115 and 113 MB in the three thirds.
So nothing grows, and the check was wrong to follow a machine when the load follows a node's number. It now sorts the nodes by size in each third, and holds each rank to the same limits as before.

A second reader found that weaker, by adding a leak to the last third of one node's figures. These are the smallest that were caught, for each of the four nodes:

| Check | Memory, MB | Descriptors | Threads | Disk, MB |
|---|---|---|---|---|
| By machine | 25, 14, 7, 8 | 7, 7, 8, 7 | 7, 5, 6, 4 | 24, 19, 17, and a false alarm |
| By rank | 25, 35, 28, 29 | 7, 9, 10, 10 | 7, 7, 8, 6 | 28, 27, 17, 18 |
| Now | 25, 14, 7, 8 | 7, 7, 8, 7 | 7, 5, 6, 4 | 23, 23, 17, 18 |

So only the disks are now compared by rank, and all of them together may grow no more than the smallest might. Where stores only change places, that catches whatever the first check did.

## Two hours with a heap that fits no node

At `ba45cdd8`, on one busy host: `standin --profile binning -d 200 -t 96` on 3.45 Mb at 60-fold depth, on three nodes of one core with `--memory-per-node 1800M`, and otherwise default options.
It passed the check unchanged, after 131 minutes and 26 faults, three or four of each kind. [The manual](../../docs/scale.md#a-long-run) has the figures.
Two nodes could not hold the heap, so the job waited for each lost node to come back. No fault cut the network. Natively three such cores would do about 137 reads a second.
