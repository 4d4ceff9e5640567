# A 240 GB heap on 32 machines

The aim: the stand-in's `lean` profile with 1,024 threads, on machines of 8 cores, 32 GiB of memory and a 32 GiB disk, 1 ms
and 100 MB/s apart. It must commit a checkpoint and survive the loss of a machine. This is the plan and the rehearsals. They ran
at the lowest priority on a 32-core host with a load average of 70 to 440, so **their times say little**; bytes and counts do.
Each figure is from one run.

## What must move

240 GB is 14 billion bases: 29 GB of FASTQ. At 120x the genome is 118 Mb and the graph 5.5 GB. *Worked out, not measured:*

| Step | Bytes | Through one link | At 100 MB/s |
|---|---|--:|--:|
| Load | 29 GB from the launcher; 12 GB compressed | 12 GB | 120 s |
| Partition, twice | 200 and 170 GB are written where they stay | 0.5 GB | CPU: 20 s each |
| Graph, twice | Every node reads a 12 KB slice of 2,048 runs, 256 times | 10 and 8.5 GB | 100 and 85 s |
| Correct; contigs | Every node copies the graph | 6 GB each | 60 s each |
| Checkpoint | 7.5 GB a node; 4 GB compressed | 4 GB | 40 s, longer beside the graph phase |
| Recovery | The lost part, from the one store that has it | 4 GB | 40 s, and the graph phase again |

So the links decide everything, and the run should take about 15 minutes with its recovery.

## Input

| Option | Verdict |
|---|---|
| A pipe from `simreads` | One thread reads it, 64 KiB for each round trip, and the launcher spools it to disk until a checkpoint commits. Not tried |
| Nodes read their own copy of the file | 29 GB would leave no room for checkpoints, and there is no shared file system. It would also need proof that the copies agree. Not built |
| **Files on a machine that is not a node, compressed while its link is behind** | Eight batches, made at once and dealt over its disk and `/dev/shm` |

On our FASTQ, zstd at level 1 gave 2.5 times at 230 MB/s, and lz4 1.4 times. With the launcher in a network namespace behind a
100 Mbit/s queue, 256 threads on 16 nodes loaded 408 MB in 14.7 s, against 34.8 s with `--no-compression`.

"Behind" means 8 MiB unacknowledged. We first counted what the sockets had refused, but their buffers hide megabytes for each peer.
Two runs in which *all* traffic shared one slow queue saved only a quarter, and 3%. In the first the packers may have had no CPU; in
the second the program's own work queue was probably so slow that few threads were reading. A single reader is never compressed.

## Checkpoints

Two generations of two copies would be 30 GB on each disk. A 31-mer fills 68 of its 128 bits, so we reorder a block into
columns, 48 bytes apart, where a sample shows that this helps zstd. A 12.2 GB heap was saved as 6.4 GB. 61-mers should not compress at all; then
only the sample is paid for. Up to 16 MiB of copies now wait to be packed outside their shard's lock, and beyond that the thread that forced one does it.

The benchmark takes one checkpoint, by hand, at the peak. One a minute would fill the links, and in the second half the disks.

A worker that holds gigabytes takes seconds to exit, and its successor takes its budget from the memory that is free. So the daemon now waits
for the first before it starts the second. We found that by reading; no rehearsal failed for it.

## Guesses that cost bytes

The first graph phase, with slices as long as the real job's: 32 nodes, 64 threads, 3.0 GB that had to move.

| Options | Sent, GB | Remote faults |
|---|--:|--:|
| Defaults | 6.5 | 77,934 |
| `--no-follow-pointers` | 9.7 | 345,618 |
| `--no-follow-pointers --no-copy-tables` | 4.6 | 426,922 |

With 32 threads on a node to overlap their faults, bytes should matter more, and the real job's slices are more scattered than these. So the benchmark
turns both off. They ought to stand down by themselves when a link is full, and [now do](../several-nodes/prefetching.md).

## The runtime's own memory

A node will hold part of some 400,000 extents. Each had a line of over 200 bytes, with the spare capacity of five vectors, and a record of its heat
that was never dropped. Now an idle extent keeps 64 bytes, and heat is forgotten after 20 s. Most of what we *measured*, though, was up to 4 MiB of spare
send buffers for each peer, which are now shared.

| Heap, GB | Nodes | Threads | Checkpoint, GB | Pause, ms | Recovery, s | Runtime, MB | 2% and 32 MB a node | Page tables, MB |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 8.9, before buffers were shared | 32 | 1,024 | 4.4 | 211 | 8.7 | 3,654 | 1,201 | 824 |
| 12.2, the same; no slow link | 3 | 96 | 6.4 | 784 | 13.4 | 366 | 340 | 83 |
| 12.2 | 32 | 128 | 6.5 | 468 | 7.5 | 1,232 | 1,268 | 762 |
| 5.3 | 32 | 1,024 | 3.0 | 195 | 4.1 | 1,395 | 1,129 | 484 |
| 2.1, `--placement auto` | 8 | 64 | 1.2 | 299 | 2.7 | 727 | 299 | 56 |
| 2.1, the same; no slow link | 8 | 64 | 1.2 | 167 | none | 292 | 299 | 64 |

All passed `check-contigs`, and the third wrote the same bytes as a native run, which took 27.6 core-seconds for each GB against its 60.7.

With 32 threads on a node the runtime takes 44 MB, which **misses** the target while the heap is small. 6 MB of that is code, and nearly all the rest is the
allocator's 48 arenas, each as large as it ever was. One shared pool for page buffers is the next thing to try. The last two rows suggest that the model
of a slow link, which queues at the receiver, adds a good deal. For 240 GB we expect about 130 MB a node, against 182. Page tables are
not counted in that: a node that touches every 2 MiB of the heap has 0.2% of it in tables, so 32 nodes have 6%.

## A full cluster that never said so

The stand-in, with a heap of 110 MB, was given two nodes of 16M. It was still in its first phase after 90 s,
where one node had said `out of memory`. `top` showed both nodes full and 2,600 pages a second going one way, and the hottest
were the program's own code. A node gives up after 500 rounds in which its threads are stuck and it evicts nothing; but it could
always drop the code that they were running, and that counted as making room.

Now a round that frees 8 pages or fewer, and leaves the node full, counts as hopeless. The job stops in 3 to 4 s (7 runs, on a shared
machine). Two small guests written to show the fault did not, since their few spare frames ran out by themselves, so the test uses the
stand-in. A time limit was only reasoned about: a pause would pass for a lack of memory.

## The real run

It took 848 s, where we had worked out 15 minutes; [another page](scale-before-the-new-pager.md#a-240-gb-heap) has the figures. The parts were further off than the sum.

| Phase | Expected, s | Took, s |
|---|--:|--:|
| Load | 120 | 32 |
| Partition | 20 and 20 | 14 and 19 |
| Graph; the first with its checkpoint, the recovery and a second try | about 280, and 85 | 279 and 127 |
| Correct | 60 | 281 |
| Contigs, and writing them | 60 | 82 |

The launcher's link was far faster than 100 MB/s. Correction copied the graph in 45 s as planned, and then kept only 30 of 248 cores busy. We did not trace it.
Each thread takes one global lock for every 256 reads, which at this depth is every 25 ms of work, so we suspect [that lock's trips](../several-nodes/lock-convoys.md).
