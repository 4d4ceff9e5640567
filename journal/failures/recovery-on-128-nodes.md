# Recovery on 128 nodes

## The problem

The main job was to run once on 128 machines, through a destroyed one. No job of 1,024 threads had recovered on more than 32, which is also the largest whose tree has one level.
And [restored copies](where-a-recoverys-time-goes.md#how-copies-become-known-again) were on by default, but not in the simulator.

All runs here were on four cores of a shared host, one each. So the times are mostly those of 32 nodes to a core. Every answer was right.

| Program, 128 nodes | Fault | Seconds until threads ran |
|---|---|--:|
| `lean`, 1 GB, 1,024 threads, spread, at `ba45cdd8` | A leaf is killed | 3.7 |
| The same at `de9386f2`, with automatic placement, 1 ms and 112 MiB a node | The same | 3.6 |
| `larkspur`, 1,024 threads, standing nodes, at `ba45cdd8` | Node 1 falls silent, and later node 0 | 13.1 and 12.7 |
| Canu's overlapper, 512 threads, before readers hung up | Node 2 falls silent | **29**, in two attempts |
| The same with 256 threads, at `de9386f2` | Node 2, and later node 0 | 23 and 25 |
| `ring`, 16,384 threads, on 16 nodes | One is killed | 1.7 |

The first 8 s of a silence are waiting. Canu's loads checked 6 to 10 GB of kept pages on those four cores. With 1,024 threads it would have needed more memory than we could have. `ring` took 62 s to start its threads, and 3.8 s for a checkpoint.

**In the slowest, a healthy node was left out** while the new epoch loaded, and all kept pages went with that attempt. Nothing said why, so the log now has each `failure`. It has not happened since, and the cause is not known.

## What grew with the nodes

| | Was | Is |
|---|---|---|
| The order to keep pages | It went only over the tree. A silent inner node's 32 children never heard it, and would copy every table again | Those children are also told directly. In a chain of four, 0 MiB were kept before |
| Reading every index, to find copies | All nodes began at the same four stores, and each kept its connection to every store. We counted 3,000 threads in the daemons | Each begins at its own number, and hangs up after each read. It was not timed by itself |
| Threads in a job | 9,556, which one worker has mappings for | With `--placement spread`, that many for every two nodes. A job that may be gathered still has the old limit |

Connections did not: 128 nodes have two lanes to each peer, and a worker had at most 180 descriptors. `larkspur` ran under a hard limit of 4,096.
The bytes of indexes that a node reads are still those of the whole heap, so they are read only if its copies are four times as large.

## Restored copies in the simulator

Seeds from 2^41 on, and two scenarios, give each new node the frames of the one that had its number. Between the last node's quiescing and the last owner's answer, the oracle lets a page have readers beside its writer, and allows no store.
It then checks every page and every node's books. **No bug was found.** In 20,000 seeds 3,858 copies were restored, 3,274 had changed, and 163 were refused by a home that had yet to hear of a transfer's end.

| Seeded bug | Model checker | 2,000 of those seeds |
|---|---|---|
| `restored-copy-leaves-a-writer` | Caught | Caught |
| `restored-copy-is-not-listed` | Caught | By an assertion only |
| `restored-copy-is-listed-too-soon` | By an assertion only | Missed |

The model splits, joins and lends nothing during a recovery, since only threads give cause for that. A join that was let in did trip an assertion. The sums and the trustee are not modelled.

## Copies that were passed over

We blamed first touches. A loader is granted its whole extent, and so seemed to hold the other owners' pages already. That was real, but the smaller cause.

| MiB that three survivors keep, of 240; 20 runs, or 36 in the last two rows | After a loss, of about 183 | After a drain, of about 243 |
|---|---|---|
| Before | 160 to 199 | 218 to 241 |
| Passing over only resident pages | 162 to 194 | 216 to 243 |
| Only a system call in the guest, after its barrier | 175 to 181 | 234 to 244 |
| Both | 183 to 184 | 243 to 244 |

A thread that waited at the barrier ran ahead into the next round, and took one page of each extent that it was going to write. So the other nodes truly lacked that page, and a sum covers a whole chunk.
The test's count depended on how far it had got. A program that does the same loses those chunks' copies, which costs only time.

## What a checkpoint takes from a phase that reads

Long phases on 32 machines kept [60 to 80% of the cores](../scale/main-job-runs.md). **Our guess was that each cut takes pages from the threads. It does not.**

- The stand-in that writes kept 255 or 256 threads computing in all five samples from 80 to 120 s, through a cut. Its average is low because the phase begins with 20 s of copying the graph.
- On four local nodes, 1 ms apart, it missed 17,423 and 15,266 times with no checkpoint, and 15,544 and 14,958 times with one each second.
- `larkspur`'s waits did not follow its checkpoints. Locally, three quarters of the wait is for the pages of the reads, which threads of different nodes correct in place side by side. One of the 32 machines also did 30% less work than the others.
- By the runtime's own sum, checkpoints of `larkspur` cost 0.13 to 0.63 s, those of the stand-in that writes 0.7 and 1.1 s in that phase, and Canu's 0.3 to 2.1 s. At one a minute that is 0.2 to 3.5%, where the target is 2%.
  The first of a new heap of 14 or 20 GB, beside full links, cost 12 and 17 s.

A cut does recall every lent line, also those that are only read. None of those runs lent any.

## A node that frees much

We tried once more to have a node taken for lost: `lean` with 8 GB and 1,024 threads, on two nodes that shared four cores. No stall was logged. So [that entry](../scale/rehearsal-on-machines.md#the-silent-nodes) stays open, with no case.
A daemon could vouch for a worker that is alive but waits in the kernel. That must not lengthen the wait for one that is cut off.

## Next

1. A worker that is ended while it loads leaves no pages, so a second failure in one recovery costs every copy.
2. If an inner node's daemon is killed, its children may be ended before they hear the order to keep their pages. Only a silent one is tested.
3. A chunk that lacks a page or two could have those fetched before the transfers stop, and then be checked whole.
4. Let lines that are only read stay lent through a cut.
5. Let a full node pass a thread on, so that automatic placement can have more than 9,556 too.
