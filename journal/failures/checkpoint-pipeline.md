# One pipeline for a checkpoint

## The problem

On 32 machines a checkpoint of 12.7 GB took 159 s, and no heap of 240 GB had ever been committed. A part was written through the page cache and synced. Only then did one thread
read it back and send it, resting for three quarters of the time if the program was paging. Each extent was a block of its own, so a scattered heap cost forty times as much as a contiguous one.
Forced copies had 16 MiB to wait in, so a program that writes all over its heap stood still. A part could not be divided, so it had to fit one disk. And its second copy was on the next node in the list.

## Figures

Four cores of a busy virtual machine, with every store on one disk that others were using too. Each figure is one run, in seconds, so trust only the large ratios. Those in brackets are older, from 659e4096 on six cores.

| | Before | After | The disk alone |
|---|--:|--:|--:|
| A checkpoint of 8.6 GB, idle | 17.6 | 6.5, 11.0, 12.4 | 14.9 and 24.7 by `dd`; (5.4) |
| Its CPU-s/GB, at both ends | 2.9 | 1.5, 1.6, 1.7 | |
| 1 GiB, contiguous | (0.6, of pages that pack) | 0.85 | |
| The same, at one page in each extent | (24 to 38) | 1.19 | |
| What two random writers lose by 8.6 GB | (10, three writers) | 4.0 | |
| One of three nodes killed, with 8.6 GB: until threads run | (7) | 6.1 | 4.1 to 4.7 |
| Until 85% of full speed | (22) | 8.1 | |
| Both of those, with one core a node and reads into small frames | | 8.1, 8.1 | |

Relief is the only change that was timed by itself. With 1,000 MiB on one of eight nodes, and stores held to 100 MB/s, it took the checkpoint from 10.9 s to 3.1.

Writers no longer wait for the disk, but those that write everywhere must still copy the whole heap, at about 0.5 CPU-s/GB. Two thirds of that is the kernel zeroing fresh frames.
Idle cores could copy ahead of them. That was not built, since the main job has none.

On links of 200 MB/s, with two nodes that swap a heap of 1 GiB for ever, the old checkpoint took 354 s: it ended with the program. The new one took 4.1 s. But in that build the swaps were eight times slower even
before the checkpoint, and the next runs were cut short. So **what a checkpoint now takes from a program that fills its links has not been measured**.

## Writing

| Question | Options | Chosen, and why |
|---|---|---|
| Several streams for one part | One segment, with offsets in the stream; **several segments** | A *stripe* is an ordinary segment. So the commit protocol, the fence, scrubbing and copying are unchanged, and a stripe can go to any pair of stores |
| The page cache | Through it; **past it** | `dd` needed 2.3 CPU-s/GB through it and 0.1 past it, on this virtual machine. All the rest of a checkpoint needs about 1.6 |
| Who copies | Savers that hand each extent to writers; **each stripe's own thread** | No hand-over is left for each extent. Pages are copied straight into the block that is written |
| Where forced copies wait | `malloc`'s memory; frames reserved from the budget; **huge frames in what the program is not using** | `malloc` keeps its peak. A reservation would let a stuck disk look like a full cluster. So copies only borrow, and a thread that takes the memory back waits for the disk |
| When to pack | Only while a disk or link is behind; **always, from 128 MiB** | The first was built and dropped, before it was committed. A checkpoint's size then depended on timing, and the machines that we aim at are always behind on their disks |
| A stream's window | A constant; **what arrived in the last two round trips and 20 ms** | In a model of four flows it fills links of 0.4 to 12 GB/s, and bounds the queue ahead of the program's pages |

The rests are gone. They [gained a paging program 5%](../scale/checkpoints-of-a-large-heap.md#giving-way-on-the-link) and only put the bytes off, and now they would hold its writers too.
The cost that is reported counts the lanes' CPU time, the time that threads spend on forced copies or wait for room, and the time for which the checkpoint filled a link that the program wanted.
It does not count the partner's daemon, or the write faults themselves.

## Placing

Each pair of machines that holds both copies of something is a way to lose the job. Of 32 machines' 496 pairs:

| | Pairs that lose it | A lost part is read from |
|---|--:|--:|
| The next node | 32, and every rack | 1 disk |
| Striped over four others | 64 to 128 | 4 disks |
| Striped over all | 496 | 31 disks |
| **Partners that choose each other, half the list apart** | 16 | 1 disk |

With an even heap, wider striping makes no checkpoint quicker, since every disk is busy already. It would shorten a recovery by up to a half, which is seconds, and we prefer the fewer pairs.
What does not fit a node's pair goes to *another node's* pair, which adds no new one. So does the *relief* of a node that has far more than most. Both copies of such a stripe cross the node's link, so relief takes
blocks only while the usual disks are behind. An odd number of nodes makes a cycle, with as many pairs as nodes. Lost copies are remade on several distant stores, which adds pairs until the next checkpoint.

Room is booked by unpacked size. If that does not fit, all disks are overbooked alike, in the hope that the pages pack. The booking is greedy, and can leave one disk's room unused.

At first a failed checkpoint turned each node to its next furthest partner, as it had turned to the next store before. A review found that this could put both copies in one rack for the rest of an epoch.

## Recovering

A lost node's threads and pages go whole to a spare, to an idle node, or else by preference to the node that has their copy. But that node may get no more than a third above a fair number of threads, unless it has cores for them.
On 32 busy machines an heir would have twice the others' threads, and a job with barriers would go at half speed. There they are still shared out, and each thread fetches its pages once.

Survivors do not roll back in place. That was not built, so every recovery reads the whole checkpoint.

## Faults

`scripts/campaign-commit` holds each call that writes, syncs, renames or removes in a store for 20 ms, and strikes after the n-th. On a loaded host the fault may come a few calls late.
Its commit has about 195 such calls. With `STRIDE=4` each was struck once, by a killed worker, a lost machine, a dead disk or a power cut, and all 195 jobs gave the right answer. So did 64 more that were struck early in the commit.

It was later run with no stride at 8a215b9f, which is before the last fixes of 0.3.0. The commit then had about 214 calls. A power cut and a dead disk struck at each, and every job gave the right answer.
A lost machine and a killed worker struck only at the first 160, since time ran out: the whole takes about 50 minutes on four cores. Twelve of those jobs failed while the host's own disk was full, and held when they were run again with room.

Fifteen power cuts after the last call were reported as failures. The case was wrong: it looked for a message that `resume` never prints. It now compares the program's steps, and was run that way four times, once after a confirmed commit.
