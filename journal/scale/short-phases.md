# Short phases of a large crowd, and what does not pay

**The problem.** An overlapper that natively bins and indexes in 11 s took 91 s for that on 32 machines. Scouts that kept "0.0 cores useful" had called the other threads.
And [trying without two slow machines](where-the-time-goes.md) once cost 135 s.

## Placement

An earlier attempt put one rule with one stake in the controller's place. It wrongly gathered racon in two runs of three, and its code is lost. So the controller stays, with these changes.
The stand-in that bins showed each fault on 32 nodes that shared four cores.

| Fault | Now |
|---|---|
| Scouts whose stake was spent called the rest, unless they had done clear harm. That took 0.3 s. After four parties all went anyway | Unless they promise a gain or find a table, the rest stay until the phase has lasted what a trial of all may lose: 12 ms for each thread |
| A crowd that was making a heap left at a sixteenth of a node, though most heaps never fill one | It stays until it has made 32 times its input, or half a node. One with no input still leaves at a sixteenth |

The stand-in that bins, with 800 kb and 1,024 threads, on 16 nodes of 2 cores of a quiet host, 1 ms apart at 160 MB/s. The old rules and the new ran in turn, and each run was stopped at 40 s.

| Seconds | Native, 32 cores | Old | New |
|---|--:|--:|--:|
| Binning and indexing | 0.8 | 19.7, 24.7, 16.6 | 3.9, **17.0**, 3.0 |
| Overlaps | 12.3 | stopped, stopped, 21.2 | **33.0**, stopped, **28.6** |
| In all | 13.6 | stopped three times, once as it was ending | 39.0, stopped, 33.9 |

The runs that ended gave the native answer. The two changes were not timed apart.

- **The good phase pays for it,** 7 to 12 s here. Its scouts warm up slowly on a small index, which no survey outlines, and they slow a first node of few cores.
- One new run was spread while it binned, and we have no log of why. The likely cause is that its load had not been seen as a phase, so that it had no input. A load in calls now counts too, which only a unit test checks.
- A heap that does outgrow its node now has up to half a node to send over one link: 80 s more on those machines, by arithmetic.

### On 32 machines

One run each at `4e346c94`, among much other work, with 8 cores a node and 1,024 threads. Both answers were right.

| | What placement did |
|---|---|
| The stand-in that bins, 213 s | Binning took 33 s and indexing 38, for 10 and 13 natively. Eight parties of scouts took 8 s in all. Between them the gathered node kept only 1 to 2 cores useful. After 12 s all threads went against the scouts' advice, and lost 11 s. The overlaps waited 14 s for three more parties |
| The stand-in that writes, 200 s through a lost machine | It stayed gathered until its shuffle. The scouts took that for a table, and called the rest. They were gathered after 29 s, as the phase was ending, and spread again 14 s later. **So this program probably lost by the change:** its second shuffle, left spread, took 13 s |

The wait now counts only the useful share of the first node's cores, so that binning phase would have had a minute. Only a model checks that.

We also tried calling scouts back at once if they took the job below 30% of its speed, and then resting ten times as long. On eight local nodes the good phase's scouts did that too, and it was still gathered 15 s after it began. It was not committed.

### The whole price of a trial

At `f2f2c431` the stand-in that bins still changed layout 25 times in those two phases. Its long phase then stayed gathered for 30 s, and the one that writes was again gathered as a shuffle ended.

| Fault | Now |
|---|---|
| A lost party rested for twice its time, and hardly at all if the code seemed a new phase | Its loss and its moves are repaid before any other goes. The rate is a thirtieth, plus the cube of the first node's useful share |
| A crowd was gathered once it had stood still for 0.8 of the time that its heap takes to come back | It must have stood for twice that time, since the heap will go out again |
| Scouts of a table in many heaps waited 12 s, as if they might be fighting | If they only wait for copies, and the first node is well used, they wait 3 s: the moves of all threads |
| All threads went only after four parties, which now rest for longer | A phase's first trial of all comes after 12 s of useful work, once one party has failed |

A flat 3% was not tried: a good phase would wait half a minute for a bad one's last party. The cube was chosen from those logs, where the first node was up to 0.3 useful in phases that bin, and 0.6 to 0.8 in the overlaps.
**So 3% holds only where that share is low.** A bad phase that keeps one node wholly useful is still tried as before.

| The stand-in that bins, 1,024 threads | Before | With the first three rows |
|---|--:|--:|
| 5 Mb, on eight nodes that share four busy cores, 2 ms apart at 110 MB/s; three runs in turn. Changes of layout until the index is made | 12, 10, 12 | 4, 4, 4 |
| Its binning and indexing, s | 8.7, 8.8, 7.8 | 6.0, 6.4, 6.0 |
| 25 Mb on 32 machines, one run each. Changes of layout | 25 | 12 |
| Seconds that scouts or all threads were out in vain | 30 of 81 | 7 of 190 |
| Seconds from the overlaps' first scouts until all threads went | 30 | 0.6 |
| Binning and indexing, s | 81 | **183** |

Other work came between those builds. Only models check the second and fourth changes.
**The 183 s were on a first node that lost half of its time to its host,** and nothing moves a gathered job off such a node. Fresh memory costs 1.3 to 2.5 s for each GB on those machines, and 1,024 threads that drain bins
side by side touch 24 GB where eight touch 18. **A wrong guess** was that scouts leave behind what keeps that node from useful work. It was as idle with few of them.

**More nodes.** 1,024 threads that only compute ran on nodes of one core. The first had a core to itself, and all the others shared two. One run each.

| Nodes | 8 | 32 | 128 |
|---|--:|--:|--:|
| From the scouts' leaving until their call, s | 0.3 | 0.2 | 0.7 |
| From then until the first node has about its share, s | 1.8 | 0.7, of the 260 made by then | 3.5 |

The rules' waits do not depend on the number of nodes, which models check for 128. The moves took longer there, but 127 nodes on two cores cannot say why.
On 32 nodes the call came while the team was still being made, and its other 760 threads then took 5 s to make.

## A slow node

A try now waits until the node has cost as much as two restarts, at 100 MB/s for the fullest node. So it at worst doubles the loss. The node is named as early as before.
The rate is from the 110 s above, and is too low for quick disks. The last checkpoint's own rate would be better. Only a unit test has had a heap large enough to wait.

## Each mechanism by itself

A scratch build of `d4266ff5` had a switch for each. hifiasm had 500 kb on four nodes of 2 cores of a quiet host, 1 ms apart. The others are single runs on four busy cores, as four nodes, so trust only their misses.

| Without | hifiasm, s | racon, 64 threads: s; thousands of misses | Other | Verdict |
|---|--:|--:|---|---|
| Nothing | 19.2, 19.5, 20.7 | 17.5, 17.9; 36, 38 | minimap2's overlaps, 256 threads: 74,000 misses | |
| Leaps | 19.4, 17.9, 19.8 | | `openmp`: 18.4 operations a round trip, for 4.5 | **Deleted** |
| The search for a width | | | Only a model ever gained by it | **Deleted** |
| Pointers | 18.6, 17.3, 18.3 | 18.1; 47 | | Kept: they cost hifiasm 6%, and save a fifth of racon's misses |
| Pointers for stores | 17.7, 18.6, 18.8 | | hifiasm on nodes of 8 cores: 18.5, 19.3, 18.9 s, for 19.9, 18.8, 19.0 | Kept |
| Gleaning | 19.5, 21.0, 18.5 | 19.9; 47 | | Kept |
| Sweeps of split pages | 19.4, 18.1, 19.4 | 19.8; 40 | minimap2: 79,000. `steal` and `queues`: the same | In doubt |
| Running ahead | 19.3, 18.1, 18.3 | 18.0; 38 | minimap2: 85,000 | Kept |
| Strides | 19.4, 18.5, 19.4 | 16.7; 36 | | In doubt |
| Legacies; small blocks | 19.1, 20.9, 21.0; 17.8, 20.0, 20.4 | Both: 18.0, 18.1; 35, 34 | | In doubt |
| Lulls | | 18.5; 33 | | In doubt |
| Teams' sites | 19.0, 19.2, 18.0 | | | In doubt |
| Stripes | | | `striped`: the same | Kept for [bins](bins.md) |

Those in doubt gain little or nothing at this size. But most were made for 1,024 threads on machines, where we could not time them, so they stay. `policy` is therefore nowhere near half of its constants.
The quiet runs of racon, minimap2 and the stand-in overran their limit, and their figures were lost. Cohorts, visits and lines were not timed.

## Translated code

The stand-in's long phase runs translated because each `memset` goes through a jump slot in a split page, about every 50 us. On one Intel core, side by side, translation without checks took 4.99 and 5.37 s, for 4.80 and 5.18: **4%**.
A fault at each call would cost 6%, by arithmetic. So leaving sooner gains nothing, and nothing was changed. **A wrong guess** was that translation explained the third more CPU time that the phase took on machines. We have not timed it on AMD.

## Next

- Let scouts tell a table from a shuffle or from bins, so that a good phase need not wait, and a bad one is not called.
- Gather on another node if the first is slow. Let fewer threads of a gathered crowd begin their tasks at once, so that they touch less fresh memory.
- On a disturbed host racon is often gathered in the middle of its last phase, and not tried again: [6 to 10 s of 28](../several-nodes/quiet-pages.md#what-made-real-programs-slower).
- Time the mechanisms in doubt on machines, and delete those that do not pay.
- racon's first trial fails in most runs, 0.3 s after it begins, which costs about a second. A first thread that is still handing out tasks may be the cause.
- Placement remembers nothing across a recovery or from night to night. It is not on `Trial`, it takes CPU time for progress, and its lost trials of all threads are not held to 3%.
