# One pager, for the worker and the simulator

## The problem

The protocol was a state machine, and the simulator ran it. What drove it was not: the worker's `Pinner::acquire` mixed four
policies with the wait, and the simulator had a fault driver of its own. The two had drifted. The simulator knew nothing of shared
pins, of the count that keeps a split page's shadow, or of messages that a node handles within the step that made them. Its futex
waits never joined a split page, and its requeues did not fill their target. The worker's do both.

Every recall also interrupted the node's cores at once, under the shard's lock, because `Host::protect` and `Host::remove` had to be
done when they returned. On 8 busy cores that costs 24 to 38 us, against 3 on idle ones, and nothing could gather several.

## How a shootdown comes to wait

| Option | Verdict |
|---|---|
| Keep the protocol. Queue the changes in the pager, and flush them before anything reads or installs a page | Not built. Every recall of a written page copies it straight after protecting it, so each would flush. And whoever gathers them must hold all of their shards' locks, or a late drop could hit a page that has come back |
| Freeze the extent until its shootdown is done | Not built. Fills, evictions and splits return results, so they cannot be queued. Recalls of different pages of one extent could not share an interrupt |
| Decide the recall again after each shootdown | Not built. Policy would be asked twice, and it changes its notes when it is asked |
| **A recall becomes a *departure*, which waits for up to two shootdowns** | Built: `crates/protocol/src/coherence/departure.rs` |

The books change first, and the page tables follow. So to every other node, and to futex operations, a departure looks like a slow
response. Five rules are new: its pages are not pinned, asked for by a waiter, prefetched, evicted, or recalled again. Each has a seeded bug.

The machine chooses, for each shootdown, whether it is done within the step. The worker's always is, so it behaves as before. Evictions,
splits and joins still shoot down at once: their threads wait anyway, and some hold a mapping still meanwhile.

Installing and copying are calls on the `Machine`, and not actions. They must happen under the shard's lock and interrupt nobody.

## What is simulated

The pager is generic over its policy. The real notes hold times and floating-point sums, so a search that kept them in its states would
merge almost none. The simulator answers at random, and the notes are tested only on real nodes. It still has its own drivers for
conversions, discards and loading a checkpoint, which call the pager's steps.

| | Scenarios | States |
|---|--:|--:|
| The old driver | 67 | 4.41 million |
| The pager, with four new scenarios | 71 | 4.52 million |
| With one more, and every recall's shootdowns put off (`exhaust --delay-shootdowns`) | 72 | 6.41 million |

56 of the 67 older scenarios have exactly as many states as before. The 72 older seeded bugs of the protocols are all still caught by
5,000 seeds, and so are 12 of 13 new ones.

## Speed

On 32 cores of a shared host, in turn. Each cell is a median, with the range. The rows have four runs each, against 659e4096.

| | Before | After |
|---|--:|--:|
| An idle load miss, us | 70 (58 to 72) | 76 (63 to 80) |
| A store miss on busy nodes, us | 201 (197 to 235) | 206 (192 to 258) |
| A scan, MB/s | 910 (721 to 1,055) | 954 (824 to 977) |
| Demand misses on 8 nodes, thousands a second | 101 (82 to 131) | 95 (89 to 121) |
| racon on 4 nodes of 8 cores, s | 8.4 (6.2 to 10.1) | 6.9 (6.4 to 6.9) |
| `micro-counters`, M/s | 827 (745 to 1,215) | 827 (756 to 901) |
| `micro-tasks`, k/s | 20.2 (17.3 to 22.9) | 21.7 (20.5 to 23.1) |
| `micro-mutex`, M/s | 12.2 (6.0 to 16.8) | 14.2 (10.3 to 30.0) |

The noise is greater than any of these differences. The idle miss looked worse, so it was timed twice more, as the mean of loads and stores:

| Ten runs each | Before | After | Slower in |
|---|--:|--:|--:|
| 4 jobs a run, against 659e4096 | 85.2 (68.4 to 88.7) | 89.1 (84.2 to 94.6) | 8 of 10 pairs |
| 24 jobs a run, against the parent, 3b7d907c | 75.0 (70.7 to 85.6) | 76.7 (70.6 to 79.3) | 7 of 10 pairs |

So an idle miss may cost 1 to 4 us more. That was not traced. What is new on its path is a reading of the clock for each step, and one
or two more visits to the extent's state for each recall.

## Wrong guesses

- That the simulator's checks would hold as they were. One failed at seed 26: a copy had outlived its discard. The discarder was the
  home, so its `Done` and the page's next first touch ran in the same step, before the check. The check is unchanged, and a
  simulated node that is discarding leaves its messages to itself for later steps.
- That a prefetch during a departure would be easy to catch. It survived 5,000 seeds and every scenario. It needs three nodes: one that
  owns a page and shares its neighbour, one that wants both, and the neighbour's owner, which keeps it. `upgrade-during-a-shootdown` is that.
