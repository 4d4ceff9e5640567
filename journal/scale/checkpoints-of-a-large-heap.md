# Checkpoints of a large heap

In [the run of 228 GB](../../docs/scale.md), threads were stopped for up to 2.4 s, where the target is 200 ms, and the full heap was never saved.

We looked into both on eight virtual machines of 8 cores, about 1 ms apart, with the launcher on a ninth. The stand-in's `lean` profile had a heap of 56 GB and
256 threads, which is the same for each machine as the large run.

```sh
simreads -o g -s 3 -g 58m -c 60 -l 250 -i 600 -e 10000
tessellate run --hosts a,b,c,d,e,f,g,h --key KEY --stats s.json -- standin -t 256 --min-count 4 -o o.fa g_1.fq g_2.fq
```

## Where the pause went

We guessed at two causes: the walk of the page tables that write-protects the heap, and prefetches that fill the links and must arrive before a cut can be made.
We mended both, and then timed each step of the pause in a build that took checkpoints in the old way and the new in turn, every few seconds of one run.

| Milliseconds | Old | New |
|---|--:|--:|
| The whole pause, once the input was loaded: 26 and 25 checkpoints | 259 to 344 | 30 to 92 |
| Of that, protecting one node's 3.7 GB, of which little had changed | 228 to 240 | 3 to 11 |
| Protecting 8.2 GB that were all new | not measured | 47 |
| Waiting for pages in flight | 7 to 22 | 8 to 20 |
| **The whole pause, while the input was being loaded** | **511** | **675** |

So one guess was right, the other did not show, and we had missed the largest cause.

**Reads.** A read of a file cannot be given up half way. While the stand-in loads, every thread is in one, and all of them share the launcher's link. A stop waited for
all of that to cross. Four times the threads would make it about 2.4 s, and that run's checkpoints had indeed held little more than its input.

| Option | |
|---|---|
| Give the read up, and make it again afterwards | Reasoned only. It throws away all that the link was carrying. A signal that came meanwhile would also make the read fail with `EINTR`, which a file never does on Linux |
| Smaller reads | Reasoned only. The program chooses their size |
| **Let the links drain before the stop** | A thread that finishes a large read waits for the stop, and the other threads run on. The launcher stops them when its link is empty, or after 3 s |

The pauses during the load are now 30 to 39 ms with 256 threads, and 54 to 106 ms with 1,024. That is a gain only for threads that have something to compute meanwhile.
Those that read wait as long as before, and that time is counted in the checkpoint's cost. Large writes, and reads that a node makes for itself, are not drained.

**The page tables.** One call protected the whole address space, on one core. Its time follows the size of the tables, and a node that has touched a little of
everything has large ones. But most pages are still protected from the last checkpoint, and the protocol already knows which. So a cut now names the extents that can be
written, and all of the node's cores protect the spans of 64 MiB that hold them. The simulator protects only those extents too, and a seeded bug shows that it would notice one left out.

The pause therefore no longer follows the heap. It follows what one node has written since the last checkpoint, divided by its cores. When that was everything, 6 to 7 GB on
each machine, eight pauses took from 81 to 190 ms, and 92 in the median. A machine with much more memory for each core would miss the target then. The next step would be to protect
the heap while the threads run, and in the pause only what they have written since. We did not build it, since it doubles the faults that a checkpoint causes.

**Prefetches** also stop while the links drain. That made no difference here, but nearly all of these checkpoints fell in a phase that prefetches little. We have not measured it on full links, which is what it is for.

## The pace

The job used to wait 19 times as long as its last checkpoint had lasted. But the program runs for nearly all of that time. A checkpoint of the full heap lasted 71, 99 and 126 s in three runs,
which by that rule puts the next one 22 to 40 minutes off.

We had [thought](../one-node/clocks-pace-and-exit.md#the-pace-of-checkpoints) that the true cost could not be told from the program's own phases. That is so if one looks at the program's
speed. It is easier to add up what the checkpoint takes:

- the time until the threads go on, with the draining;
- the CPU time of packing and writing, and the time that threads wait for a page to be saved before they may change it, divided by the node's cores;
- the time that the second copy is on the link. That counts in full if the program wanted the link, and otherwise as one core's time.

The cost is that of the node that lost most, and checkpoints begin twenty times that far apart. For the same three it was 10, 14 and 21 s, so they would come every 3 to 7 minutes.
A job that is shorter than that still gets only one checkpoint of its full heap, since saving it more often would cost more than a twentieth of its time.

To see whether the sum is right, we ran a heap of 6 GB on four nodes of one machine, with a checkpoint every 5 s and with none, in turn. In six pairs the costs added up to between 4.6 and 5.6 s.
The runs with checkpoints were longer by 5, 3, -6, 3, 5 and 14 s, which is 4 s on average. So the sum is about right, and too noisy a check to say more.

## Giving way on the link

The second copy went from store to store as fast as TCP would take it, and pages that threads were waiting for queued behind it.

| Option | |
|---|---|
| A lower priority for the socket | Reasoned only. It takes a queueing discipline that we cannot choose on the user's machines, and does nothing in a switch |
| A fixed limit on its rate | Reasoned only. It needs to know the link, and slows a checkpoint when the link is idle |
| **Batches, with a rest after each if the program wants the link** | The worker knows when a core is idle for want of pages, or its own pages are queueing to be sent. It then rests three times as long as the batch took |

The far store acknowledges each batch of 4 MiB. Without that, a batch would seem to take only as long as it needs to enter the socket's buffer.

We limited every machine to 1 Gbit/s, and began a checkpoint of 54 GB, packed to 30, as the stand-in began to build its graph. That phase needs the links throughout.
Two sets of eight machines each ran it with the rests and without, in opposite orders.

| | Without rests | With |
|---|--:|--:|
| The phase, s | 140.2, 137.0 | 131.7, 132.5 |
| The checkpoint lasted, s | 167, 106 | 178, 174 |
| Its cost, as we add it up, s | 108, 78 | 37, 39 |
| A miss's median, ms | 20.6, 17.5 | 20.2, 20.0 |

The gain is 5%, from only two pairs, and we had hoped for more. The copy is one connection among the program's many, so TCP was already giving it the smaller share, and a miss
waits mostly behind the program's own pages. The bytes are only put off, too: the next phase also wants the links, and we did not time it. What the rests do change is the sum, which
without them counts the program's traffic as the checkpoint's. The link itself needs 30 s for a node's part. On such links a full checkpoint would come every 13 minutes.
