# Pages that many nodes read

## The problem

The first protocol had the home send a recall to each sharer, the writer take an answer from each, and the owner send
the page to each reader. With 500 sharers a store took 21 to 55 ms. And 32 nodes took 16.0 s to copy one node's table of
100 MB over links of 200 MB/s, which is exactly 3.2 GB through the owner's link.

## How it was measured

`workloads/crowd.c` is the guest, and every reader checks what it reads. `workloads/crowd-sweep` runs settings in turn:

```sh
taskset -c 16-23 workloads/crowd-sweep 3 \
  "--nodes 501 --cores-per-node 8 --checkpoint-every never --link-delay 1ms --link-rate 200M" \
  "write 500 9" "--fan-out 0 --supply-pages 0" "--fan-out 8" "--fan-out 32"
```

All nodes shared **8 cores of one machine that was very busy** (load average 45 to 210 on 32 cores, and other work was
not kept off those 8). So the runs alternated, and the tables give the median and range of the runs' medians. The slow
link is a round trip of 1 ms and 200 MB/s for each node. Nothing here was measured on separate machines.

## Invalidation over a tree

With more sharers than the fan-out, the home cuts the list into branches and sends each to its first member. That node
passes the rest on in the same way, drops its own copy, and sends one acknowledgement for all. The tops of the branches
answer the writer. Owners are recalled directly, so that content and futex waiters never go through the tree. Up to the
fan-out, the messages are the same as before.

One store, in ms, three runs each (four for 32 sharers on the slow link):

| Sharers | Slow link: flat | fan-out 8 | **fan-out 32** | Loopback: flat | fan-out 8 | **fan-out 32** |
|--:|--:|--:|--:|--:|--:|--:|
| 2 | 1.9 (1.8-1.9) | 1.8 (1.8-1.9) | 1.9 (1.8-1.9) | 0.4 (0.3-0.4) | 0.3 (0.3-0.4) | 0.4 (0.3-0.4) |
| 8 | 2.4 (2.3-2.6) | 2.2 (2.2-2.3) | 2.3 (2.2-2.4) | 0.8 (0.7-1.2) | 0.9 (0.8-2.5) | 0.9 (0.8-0.9) |
| 32 | 4.3 (3.7-4.3) | 4.8 (4.1-5.1) | 4.3 (4.0-4.9) | 4.8 (4.1-5.9) | 3.8 (3.6-4.5) | 2.9 (2.8-3.7) |
| 64 | 7.6 (4.6-7.9) | 6.3 (5.8-7.3) | 6.3 (4.6-7.4) | 7.8 (6.7-11) | 6.6 (4.7-6.8) | 6.5 (5.3-8.9) |
| 128 | 11 (6.5-18) | 11 (8.3-13) | 9.3 (8.2-11) | 7.6 (5.2-11) | 5.8 (5.3-8.0) | 4.8 (4.4-7.3) |
| 500 | 33 (25-55) | 24 (23-24) | 21 (19-25) | 31 (21-34) | 23 (22-24) | 18 (12-24) |

At 32 sharers, flat and fan-out 32 send the same recalls, so the loopback row shows how large the noise is. Only at 500
is the gain clearly beyond it. On 8 cores a tree can hardly gain more: each of 500 processes must wake and drop a page
whoever tells it, and the tree only spreads the sending. The target of 15 round trips for 500 sharers is therefore
**missed here**, at about 21. The tree's own path is 5 hops, or 2.5 round trips, against 3 hops when flat, and no node
sends more than 22 recalls. On separate machines [it takes 8 to 10](a-thousand-nodes-on-machines.md).

The fan-out is 32. At 500 sharers its median was the lowest on both links, it keeps a cluster of 32 flat, and it reaches
1,000 nodes in two levels. Fan-out 8 adds a level, which is a round trip. A tree is made no wider than its depth
requires: 500 sharers become 22 branches of 23, and not 32 of 16.

Acknowledgements could go straight to the writer, which saves a hop, but leaves it 500 messages. A fixed tree over all
nodes would always use the same connections, but involve nodes that have no copy. Both were only reasoned about.

## Sharers as suppliers

The home passes a read to a node that it lists as a sharer. If that has dropped its copy it passes the recall to the
owner, for one more hop. The home cannot strike it off the list, since it may have fetched the page again by then.

That alone does nothing for a crowd that arrives together, when only the owner is listed. So a node is given about 128
pages of an extent to send at once, and further reads wait at the home for a finished read to add a supplier.

I first meant to pass a read to a node whose own read is still under way, which would save the wait for `Done`. On
paper it deadlocks: that node may have dropped the page and asked again, behind the read that now waits for it. Curing
that needs serial numbers on transfers, so it was not built.

Seconds for 32 nodes to copy 100 MB from one, on the slow link, three runs each:

| `--supply-pages` | 0 (the owner serves all) | 64 | **128** | 512 |
|---|--:|--:|--:|--:|
| Seconds | 16.1 (16.0-16.3) | 3.9 (2.2-5.7) | 3.6 (2.6-4.2) | 4.7 (4.7-5.0) |

Those timed each reader from its own start. Timed from the end of the write, with the final code, two runs
each: 16.0 and 16.0 s against 2.7 and 2.8 s; on loopback, 2.2 and 2.8 s against 1.0 and 1.0 s. One link needs 0.5 s.

**For a single page it first made things worse.** With 500 readers the slowest read took 109 and 237 ms, against 15 and
46 ms from the owner. Whoever finishes first supplies the next wave, so every round pairs nodes that have never spoken,
and I take the handshakes to be the cause. Now a read of under 16 pages goes only to the home, the owner, or a sharer
among the reader's 32 neighbours. From the store until all 500 have woken and read, which takes two pages, it is now
138 ms (125-154) against 158 (99-182) on the slow link, and 109 (78-148) against 114 (75-121) on loopback. That is no
difference, as it should be where the cores are the limit.

## The directory

I expected its linear scans to matter, with 1,000 holders and 500 reads under way. They did not. The home's computing,
from `cargo bench -p tessellate-protocol --bench directory`, best of 50:

| Readers | A read: before | with waiting reads | now | The write: before | now |
|--:|--:|--:|--:|--:|--:|
| 2 | 0.12 us | 0.25 us | 0.22 us | 0.14 us | 0.24 us |
| 32 | 0.16 us | 0.31 us | 0.32 us | 0.75 us | 1.4 us |
| 500 | 0.57 us | 1.4 us | 0.59 us | 8.3 us | 5.4 us |
| 1,000 | 0.97 us | 2.3 us | 0.91 us | 17 us | 9.6 us |

Sending one message costs several microseconds, so all of these are small. Making reads wait did add a cost, since each
message looked through the queue. The scan now stops once every awaited page is spoken for. Owners are listed apart from
sharers, and transfers under way are sorted. What still grows with the crowd is moving the entries of two sorted vectors.

## The barrier is another problem

A `pthread_barrier_wait` of 1,024 threads on 32 nodes takes about 100 ms on the slow link, against a target of 20 round
trips. Wake-ups already go once to each node, and 32 nodes make no tree. The cause is the barrier's page, which each
thread writes on its way in and out: 63 directory requests a round, or two for each node, one after another at 1.5 round
trips each. Only running those additions at the page's owner could meet the target.

Suppliers seemed to slow it down: 141 ms (87-168) against 95 (87-140), in seven pairs of runs. Five more pairs, on all
cores when the load had fallen to about 40, gave 98 (77-112) against 104 (82-114), with the same number of requests.
