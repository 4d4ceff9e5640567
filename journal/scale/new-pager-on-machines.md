# The new pager on separate machines

The pager, the allocator, split pages, the prefetcher and the placement rule were each built and timed on one host. This page is
about what happened when they met on 8 and 32 virtual machines of 8 cores. There a message takes 0.7 to 0.9 ms each way, so an
ordinary miss, which is three messages, takes 2.5 to 3 ms. On one host it takes 0.1. Unless it says otherwise, a figure here is from one run.

## The main job fell to a tenth of its speed

The first run was a little slower than the old code, 116 s against 107. A later one had done under a third of its work when it was stopped at 150 s.
There were two causes, and neither had shown on one host.

### A page that nobody wrote was split for ever

The trace gave 98% of all waiting to one page of the graph, which every node read.

**My wrong guess** was that the allocator had put a thread's scratch beside the end of a table, and I began on its size classes. But the trace lists
every word's readers and writers, and this page had no writer at all.

A miss counted as false sharing if its word came back unchanged. Something took the page from its readers once, most likely a neighbour's guess
at ownership. They all missed it, found their words unchanged, and split it. They then missed its parts, decided that the split had not helped, and joined it.
A join takes the page from all 31 readers, who all missed it and found their words unchanged. With four nodes the waits are too short to keep that going.

Now the page must have changed *somewhere else* for a miss to count (`7fedd5c`). We have not seen it since.

### The trial that mattered was given up half way

Spreading 1,024 threads takes 3 s, in which almost no core is useful: every stack and scratch buffer leaves over one link, and all threads meet at the
queue's mutex. The controller allowed 1 ms for each thread. So it tried phases that last about a second, at a cost of 2 to 3 s each. And in three of eight
starts it gave up the long phase while that was warming up, and then waited 8 to 15 s before trying again.

| Change | Counting, which takes 0.8 s natively | Spread for good at |
|---|---|---|
| None | 4.9 s; 2.7 s | 8.7 s; not in 15 s |
| Wait 50 ms for each node before a first trial | 3.9 s | 7.8 s |
| **Charge 3 ms for each thread, both to the wait and to the stake** (`3bca8be`) | 1.2, 1.0, 1.0, 1.0 s | 4.9, 4.7, 4.6, 4.7 s |

The old code was spread at 7.3 s. Now a program with a thousand threads runs each new phase on one node for 3 s, which a job of days will not notice.

### Prefetchers that fed each other

With the old prefetchers and the new allocator, a reader copied a whole extent and took a writer's scratch with it. The writer then asked for the next pages too,
and took the table from 31 readers. That was 3,600 misses a second. I was about to forbid a guess to invalidate any node that the miss itself does not. But with the
[one prefetcher](../several-nodes/prefetching.md) there were 1,450 a second, and a node spent 96% of its time in the program, so I did not.

## Real programs are bound by stores that wait

On eight machines, with 64 threads and default options, at about `a6d455d`. The native times are from two other machines, twice each.

| | Native, 8 threads | Eight machines | With a stake nine times as large | `--placement spread` |
|---|--:|--:|--:|--:|
| racon | 58 to 65 s | 36.5 s; 40.7 with 256 threads | 45.1 s | over 60 s |
| minimap2 -c | 45 to 60 s | 67.9 s | 73.3 s | over 50 s |
| hifiasm | 83 to 106 s | 112 s | 119 s | stopped early |

I first thought that the controller gave up too soon on a slow link. With the larger stake minimap2 stayed spread for 56 s, and gained nothing. So it had been right.

**minimap2 and hifiasm write each task's results into arrays that are indexed by the task.** In minimap2 those are four stores to four arrays, and neighbouring elements
belong to threads on other nodes. Each word is written once, so splitting the page saves the queue but not the miss. With the read of its input and the shared counters, a task of 3.5 ms
takes about six misses of 5 ms. hifiasm's correction has the same shape, in `worker_hap_ec` and `push_ne_ovlp`. This is not false sharing that a finer grain can cure.

**The counters of their parallel loops stay split for only part of the time**: 12% of minimap2's misses on that page were on parts. A trial's limits are in milliseconds, so I
tried measuring them in misses. That made it 39%, and the run no faster, so it was not kept. The rest is real: a thread that runs out of tasks reads every other thread's counter.

**racon gains because its tasks are long.** Its limit is first reads of its input, 92,000 misses on 34,000 pages in the consensus, and a main thread that hands out tasks
through the mutexes of 64 queues. That is why forced spreading is so much worse than the default, which hands them out while it is gathered.

### What to try next

1. **Stores that do not wait.** A store to an absent page needs no data from it. x86 lets it sit in a buffer while later loads go on. The thread's later stores must not be seen before it, so the node would have
   to give out no page until the buffer has drained, and so the store would have to be sent to the page's owner, or two nodes would wait for each other. That would take four of minimap2's six misses off its path.
2. **Copy read-only input to all nodes before the threads arrive**, down a tree, while the first node is still working.
3. **Deal neighbouring threads to the same node.** They are dealt in turn now, so element *i* and element *i* + 1 are always on different nodes.
