# Finding all the bad links at once

## The problem

A recovery learnt one thing from each attempt: the node, or the pair, of its first complaint. A real network fails in many places at once. With one dead link in a bundle the job halted after six attempts,
and with 30% loss on a rack's uplink it was still recovering after four minutes.

## What was weighed

| Option | Verdict |
|---|---|
| Count an attempt that names a new node as progress | Built, since it ends the needless halts. Alone, it still takes 9 s for each pair, or a minute for each lossy node |
| Have the two nodes of a complaint call all others, with 1 s of patience | That was the old way, and is deleted. It finds only a clean split, its calls are too small to meet a wrong MTU, and a lossy link mostly passes |
| Time round trips between all pairs | Not built. On a crowded host a healthy daemon is as late as a lossy link, and would be left out |
| Ask each kernel what it has had to send again | Chosen. A kernel acknowledges bytes however busy or paused its daemon is |

## The design

After a failure that no ended process explains, the roll call ends in a *sounding* (`net/sounding.rs`) among the daemons that answered. So a clean kill has none, and silent nodes are not waited for twice.
Each daemon sends four messages of 10 kB to every other. A link is *clear* at its first try with no retransmission, *broken* if four tries get no large packet through, and otherwise *lossy*. A peer that is only
slow leaves it unknown. Links that have not been begun in 1.5 s stay unknown too, in a random order, so a sounding takes at most 5 s among any number of nodes.

The launcher reads the chart (`pool/chart.rs`):

- Nodes that lose packets on a third of their links go, the worst first, until none does. If that takes over half of them, the loss is everywhere, and all stay.
- Even their stores are then taken for silent, since each call to one takes seconds. They are called again only if the job cannot go on without them.
- Of the broken pairs that are left, whoever is in the most goes, until none is.

A node that is to return is sounded against up to 32 members first.

## What was seen

On four shared cores, from the fault until the program had made some rounds:

| Fault | Nodes | Before | Now |
|---|--:|---|---|
| Eight broken pairs | 16 | Halted, after six attempts | 12 s, one attempt |
| 30% loss to a third of the nodes | 24 | Still recovering at 240 s | 35 s, one attempt. The first 18 s passed before any node was silent for 8 |
| Large packets dropped to a third | 18 | Not found in four attempts | 14 s, one attempt |
| Twelve one-way cuts | 18 | The same | 13 s, one attempt |

With 42 nodes on those cores, of which 14 were behind the fault, the loss took 29 s, the MTU 15 and the one-way cuts 13. Each took one attempt, and kept all 28 sound nodes.

The fault campaign then ran with the thresholds of a large job (`--trees narrow,narrow,deep`): 18 trials and 51 faults, of every kind. All passed. Three such trials are in CI.

## What it does not do

Only a failure starts a sounding. With 15% loss no node may be silent for 8 s, and the job then crawls until the rule for slow nodes has drained that rack, one node at a time.

## The cost

A recovery from a silent node makes a connection between each two daemons. One with a broken link takes 2.5 s more, and one with a lossy link up to 5.
