# A thousand nodes

## The problem

The launcher started, leased, stopped and ended every worker itself, over three connections to each, all opened in
advance. It sent each node its own copy of the list of all nodes' capacities and of the checkpoint's catalog, and got
from each a count for every other. No connection was ever closed, each could keep 4 MiB, and nothing bounded a queue.

All figures are from `scripts/campaign-nodes` on one 32-core machine that was shared, with a load average of 100 to 400.
The nodes ran at the lowest priority, about 31 pinned to each core. So times are upper bounds, and differ widely between
runs. The old design was not timed beside the new one. Alternatives were reasoned about, and not built.

## Leases

| Option | Trouble |
|---|---|
| A parent lets part of its own lease to its children | The launcher no longer knows when a leaf's lease ends. After a silent leaf it must wait out the parent's too: 16 s for 8 |
| The launcher sends a wave down, and answers merge on the way up | Every level needs a time-out for a silent child |
| **Parents pass requests and grants on, in batches** | The launcher still does a little work for each node |

With the last, the argument for safety is unchanged: one grant for one request, counted from that request. A request
could wait a second at each level, so nodes beat by the job clock, each level 50 ms after the one below.

When an inner node stops, its whole branch falls silent in the same tick. A node's silence is not counted while anyone
above it has missed two beats, so only the highest is ever overdue.

## The launcher has no port

It could have been given one, but then firewalls, and the launcher's own address, become the user's problem. Calls could
have gone over the tree, at two more hops for every one. Instead a worker's first message sends a knock up the tree, and
the launcher dials it.

## Two things that the tree broke

The first version started all workers from the launcher, and only then used the tree. In about half of the recoveries on
100 nodes, healthy nodes were left out: a child had dialled a parent that did not exist yet, and reported it dead. Our
first guess was that they were starved of CPU. Now a daemon starts its worker, and then its children's.

The roll call before a recovery went over the tree too. The fault campaign, with `--fan-out 1`, then cut a node off from
the launcher alone. Its neighbours vouched for it, it was chosen again, and the job stood still for 36 s. The roll call
asks whom *the launcher* can reach, so it is direct again, to all stores at once. The same trial then took 11.5 s, and 24
trials with 96 faults passed.

## Steps that were hidden in the guest's calls

With the launcher's part done, an empty job on 1,000 nodes ran after 2 to 3 s and took 3, 7 and 35 s to end. `exit` lists the
mappings, to save shared files, and asked every zone's authority in turn, each over a new connection. That, the process's CPU
clock, and the search for touched extents now follow the tree and merge their answers. The job then ended in 1.3 and 2.7 s.

Gathering the directory on node 0 also dialled every node, and left that node at 4 to 11% of a core in what should have
been an idle job. It is not done where there are more nodes than `--connections`.

## Closing, and back-pressure

A stream is right over any series of connections, so closing needs no agreement: it is a break after which nobody dials.
The cap is soft. Only a connection that has been quiet for a quarter of a second ([now 8 s](a-thousand-nodes-on-machines.md)) is closed, and never one of the tree's.

Handlers send, so sending cannot wait. A receiver cannot stop reading either, since acknowledgements are in the same
stream. What is left is to delay the *request*, which is a few words where its answer is 256 KiB, and which the protocol
allows to be late. At first the allowance counted buffered bytes. But a route's last acknowledgement is never itself
acknowledged, and pins its chunk, so enough quiet peers would have filled the allowance for good. It counts awaited bytes.

Twenty-four nodes read 16 MB from one, with `--supply-pages 0`. That node's runtime memory, three runs each, in turn:

| | `--send-queue 8M` | No limit |
|---|--:|--:|
| Peak, MB | 40, 31, 32 | 48, 45, 50 |
| Seconds | 2.9, 3.7, 3.8 | 4.6, 3.1, 3.0 |

Each reader had 10 MB. So such a node can still pass 32 MB. The backlog and its spare buffers explain 14 MB of the
difference; the rest was not traced.

## Where it stands

Two runs on 1,000 nodes, each with every answer right:

| | First, with `--patience 30s` | Second |
|---|--:|--:|
| The program runs after | 4.5 s | 7.4 s |
| An idle node: median and most, % of a core | 0.25, 0.87 | 0.24, 0.93 |
| Its private memory and page tables: median and most | 3.9, 16.8 MB | 3.6, 12.1 MB |
| The stand-in, 64 migrating threads | 40 s | 82 s |
| Litmus, migrating | 1,000 trials in 83 s | 300 in 10 s |
| A checkpoint of 1,000 threads, and its pause | 11.3 s, 1.3 s | 5.7 s, 1.6 s |
| Threads run again after an inner node is killed | 9.7 s | 4.6 s |

The stand-in with a thread on each of 999 nodes had not loaded its reads after 90 s; 250 threads on 250 nodes took 36 s in
all. Every phase passes one lock through every thread, and here each step waits for several starved processes.

Still from one process to all, though not in turn: the roll call, and stopping other threads for a `fork`.

## With several streams to each peer

At bdc411c0, 1,000 nodes on three cores never began an empty job: they took each other for silent. A profile of 500 showed three threads that should have been asleep.

| Thread | Share of the CPU | Why | Now |
|---|--:|---|---|
| The sampler | 31% | Twice a second it locked every lane to every peer, to count bytes | 15 ms between counts for each peer, if that is longer |
| A checkpoint's | 16% | It looked every 100 us whether the node had settled | It sleeps for a sixteenth of what it has waited |
| The splitter | 14% | It woke every 20 ms with no page split | 0.5 ms for each node, if that is longer |

They were changed together, and the next run had ten cores, so the gain of each is not known. One run of `scripts/campaign-nodes` at 1eb10b32:

| | |
|---|---|
| The program runs after | 3.7 s |
| Litmus, migrating | 300 trials in 6.7 s, all right |
| A store to a page with 500 sharers | 15 ms |
| An idle node: median and most | 0.32 and 1.61% of a core, which **fails** the limit of 1%; 10 and 23 MB |
| A checkpoint of 1,000 threads | **Failed**: the host's 32,768 process ids ran out. A worker that could not start a thread panicked, and the job went back to its start |
| The stand-in with 4,096 migrating threads, on 128 nodes | Right, in 14 s |
| 8,192 threads on 128 nodes, on three busy cores | **No run finished.** Those of `ring` all ran after 32 s, and a checkpoint took 21 s; it was stopped at 70 s, before its final check. `teams 8192 2` was stopped at 35 s |

A node has over 20 threads when idle, so 1,000 on one host need a larger `kernel.pid_max`.
