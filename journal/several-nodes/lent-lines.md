# Lent lines

This page has the prototype, and then the node's side of what we built. [The scout](scout.md) has the thread's side.

## The prototype, with many cores in a node

**The problem.** An access to a table that fits no node moves 4 KiB and costs about 125 us of CPU time. The plan is to leave each page at its home, and lend 64-byte lines to threads
that have [run ahead](interpreter.md). Its prototype had one core in each node. Before building it we wanted a million accesses a second from each node of 8 cores.

**Two designs**, both in commit `0d399aae`. In each, every core keeps a share of the pages and borrows for its own threads, so no state is shared.

- *Frames for each core:* each core has a connection to every other, on its own node too.
- *Frames for each node:* cores pass records through rings in shared memory to one of them, which seals a single frame for that peer. All cores poll.

One quiet host as four nodes of 8 cores, 200 us apart, with a table of 8 GiB, a thread for each core and 256 addresses a run ahead. The cost of finding an address is burnt in a loop.
Millions of accesses a second: median (range) of three runs of a second, in turn. Every answer was right, and both seeded bugs were caught in every run.

| Work | An address costs | Frames for each core | For each node | Accesses a frame | Target for the product |
|---|--:|--:|--:|--:|--:|
| Count | nothing | 4.7 (3.6-6.2) | 10.8 (3.8-17.1) | 4; 66 | |
| Count | 3 us, as compiled | 1.5 (1.4-1.7) | **3.9** (3.9-4.3) | 1; 24 | 3 |
| Count | 10 us | 0.9 (0.8-0.9) | 1.9 (1.7-2.1) | 0.7; 16 | |
| Count | 30 us, as jellyfish interpreted | 0.6 (0.4-0.6) | 0.7 (0.6-0.9) | 0.6; 11 | |
| Count, four threads a core | 3 us | 2.1 (1.7-2.2) | 6.1 (2.1-7.4) | 1.2; 101 | |
| The same, 1.5 ms apart | 3 us | 2.0 (1.9-2.0) | 6.2 (4.6-6.8) | 1.2; 76 | |
| Count, two nodes of 16 (six runs) | 3 us | | 4.3 (3.1-4.5) | 198 | |
| Look-up | 3 us | 1.3 (1.2-1.5) | 3.5 (3.3-4.3) | 0.9; 19 | 3 |
| Count, a tenth of the keys Zipf | 3 us | 1.0 (0.6-1.0) | 2.2 (2.1-2.6) | 0.9; 8 | 1.5 |
| Count, Zipf | 3 us | 0.19 (0.15-0.20) | 0.36 (0.35-0.40) | 0.5; 1.3 | 0.3 |
| The same by compare-and-swap | 3 us | 0.11 (0.09-0.12) | 0.20 (0.18-0.23) | 0.4; 0.8 | |
| Walk, 256 threads | | 0.66 (0.54-0.69) | 1.05 (0.89-1.10) | 0.4; 1.7 | 0.5 |

### What follows

- **The protocol passes, with nothing to spare once addresses cost 3 us:** 2.7 million a node when they are free, and 0.97 then. At 3 us the cores alone would allow 2.7.
- **Gather frames for the whole node.** That is worth 2.6 times. The comparison is a little unfair to the first design, which pays the delay within a node too.
- **Compiled running ahead is needed for the targets**, and is no later refinement. Interpreted, the best design reaches a quarter to two thirds of them.
- The prototype has no traps, checks in translated code or checkpoints, and it beats the targets by only 17 to 110%. The product will miss some unless frames are fuller.
  More threads a core gave 1.6 times, so running two windows ahead may too. We have not tried that.
- Polling cores suffer from a busy host. Both of the lowest figures are from the run in which our cores waited longest for the host's.

## How kept pages meet the rest of the runtime

| Design | Verdict |
|---|---|
| A marker in the page, as for split pages, and a rule for each of system calls, futexes, discards and forks | Reasoned only. Every user of a page would have to know of lines |
| **The home holds the page Modified, out of its page tables. Whoever needs it whole has it closed** | Built. It took one file in the page protocol, and one new action. A thread that is refused a line just uses the page |
| Loans to a node | Reasoned only. Its cores would share a table, and each return would need a barrier. A thread returns its own lines for nothing |
| Make every page whole for a checkpoint | Reasoned only. That copies the table twice for each. Pages are saved from the keeper's frames instead |

The price of closing is that **anybody who takes pages spoils the lines of everybody else.** Most of the failures below are of that kind.

Frames needed no new code. A thread queues one message for each keeper, and the node's service core writes what all threads have queued.

The model checker and 100,000 seeds of the simulator found no bug in the protocol, and both caught all ten seeded ones. New seeds did show two false alarms of the model's:
it checked a claim whose outcome was still among a step's actions, and it did not let a thread trap again when a visit had withdrawn a part whose pin it shared.

## Hot lines

A visit could have been a new record, with a queue of its own at the keeper. Instead the keeper's node has 256 *proxies*, which are ordinary borrowers. One needs the line, and interprets
the visitor's instructions on it. So the protocol did not change. Only the general registers travel, and only integer instructions run.

Four nodes of 8 cores, 200 us apart, in thousands of updates a second. The two rows differ in other changes too, which about doubled the first column.

| | Even keys | `repeats` | `zipf` |
|---|--:|--:|--:|
| Hot lines are recalled (`ca47876a`) | 2,900 | 365 | 38 |
| With visits | 5,700 | 2,800 | 408 |

## What failed

Each figure is one run on four cores of a busy host, with nodes of one core.

| First design | What happened | Change | By itself |
|---|---|---|---|
| A keeper fills all of an extent's untouched pages | Under `--lines random`, zeroes of stacks and arenas filled nodes of 4 MiB, and a guest of 0.1 s passed its limit of 60 | Only once 3 of its pages are asked for, or 16 on a node that is half full | Not timed alone |
| A kept page's frame counts as vacated | It passed for a page on its way, so each checkpoint waited 3 s for the links to drain | It counts as resident | 1 checkpoint in a run of 6 s became 4 |
| Placement may page a heap of up to four nodes from one | It did so three times in 4 s, and each time all of the table was closed and kept again | Not once lines are in use | 1.4 million a second to 2.3, 3.2 and 3.0 |
| Each node finds the table by itself | With 32 nodes and 1,024 threads, 8 did. The other 24 kept closing pages, and a run of 20 s had not ended after 100 | The first tells all others | With the next row: it ended, and each page was kept once |
| A thread's misses count if it runs under 1 ms between them | On a flooded node, waits for a core passed for running | Or for less than it waits | Without this, no node found the table |
| On a node that is filling, an area's span is its size | The stand-in's graph of 40 MB, in many heaps, was lent. Its `correct` phase had not ended after 55 s | Only in a mapping of its own, or after the node has evicted all of its memory's worth | 3.3 s |
| An area that fits a node is a table if it is written for 2 s while threads stay spread | On 32 machines the stand-in's graph of 1.2 GB was lent, by this rule or the one above. Its `contigs` phase of 11 s had not ended after 55 | Only an area whose touched extents exceed a node's room | Not timed there |
| A table lasts while it is borrowed from | A false one would last for ever | All nodes give up when pages bounce | Not timed |

I first blamed the 24 nodes on a rule that forgets evidence after 250 ms without a miss. A log of one node showed that it was the rule of 1 ms.

One trial of the fault campaign under `--lines random` made no progress for 59 s, while a build had its cores. It ended about when a checkpoint was due, so it may have been a hang.
It did not recur in the same trial, or in 2,000 rounds of that ledger with checkpoints only while it made progress. I did not find the cause.

## On 32 machines

`scatter count` with 64 GiB, 1,024 threads and default options made 10.3 million updates a second over 30 s, in one run of `1aa21817`. The first 12 s went on moving each node's 2 GB to its homes,
which is what the links allow. So it then made about 17 million. Each page was kept once and closed once, and a miss brought 480 lines.
A run of 103 s at `bafc5c4a` made 9.3 million a second and gave the right answer, through five checkpoints and a destroyed machine.
In the run of 30 s, only 33 of 256 cores were computing. An update costs about 155 bytes, so a node sent 80 MB/s of a possible 130 to 190. We do not know what else limits it.

## Lines in place of the parts of split pages

The plan was to give loans a mask of their line's words, and delete parts. **We did not build the masks.** Commit `65b2364a` tries the rest: a page that would be split is kept instead.
Four spread nodes of one core, 200 us apart; three runs each in turn, and two of hifiasm.

| | Parts | Whole lines | Whole pages |
|---|---|---|---|
| `hot-page counters 8 1`, 8 bytes apart: thousands a second | 121, 123, 113 | 13, 15, 12 | 25, 27, 26 |
| The same, 64 bytes apart, which is the best that masks could do | 162, 188, 181 | 178, 187, 183 | 26, 31, 34 |
| `results 16 8000 500`: tasks a second | 5,165, 4,941, 5,071 | 4,578, 4,644, 4,463 | 4,617, 4,341, 4,287 |
| hifiasm, 300 kb, 8 threads: seconds | 32.0, 30.1 | over 40, twice | 33.8, 39.6 |

So masks would draw level on private counters. But hifiasm's pages were closed 30,000 times in 40 s, where they had been split about 800 times, and a mask does nothing about that.
A loan is also one thread's, so neighbours on a node would pass a word through its keeper. Parts stay.

## Arrays of locks

`bins` has 2,048 mutexes in 24 pages, and each section also stores to one of the thread's own 2,048 chunks. A visitor has seldom lent that page. Lines would not do either, by arithmetic:
1,024 threads would hold nearly all of the 1,536 lines at any time. So once a node's misses at many different locks of one extent stay slow, it splits those pages, and takes each record in one request.

| Operations a second, in a model of those sections; one run each | Before | Split at once | **Split once misses stay slow** |
|---|--:|--:|--:|
| 256 locks, 128 threads, 8 nodes, 1.5 ms apart | 4,457 | 14,577 | 13,952 |
| 2,048 locks, 512 threads, 32 nodes, 12 ms apart, from the fourth second to the eighth | 2,344 | 7,521 | 4,676 |
| `striped` in `bench-locks`, where visits work: operations a round trip | 90.6 | 47.8 | 91 |

Three things went wrong first. Taking the page's marker for writing sent it from node to node. A thread that split the page itself never could, since its neighbours always had it pinned.
And one thread's closing scan of the array took a round trip for each record.

`bins` itself is not cured. Its threads start on node 0, and each leaves 16 MB or more of open chunks there.

## Five false tables

We turned it on once the simulator and short campaigns had passed. Those show that answers are right, and say nothing of the rule for when to borrow. That rule then took five other things for tables:
a shuffle, minimap2's index, the stand-in's graph twice, and one thread's heap that just filled a node. Each of the first four got a stricter rule, and the fifth passed the strictest.
There, six runs in ten took over 25 s in place of 5, with two lines for each miss. No answer was wrong.

Under that strictest rule, a second run on 32 machines (`bafc5c4a`) made 44,000 updates a second. Every node borrowed and each page was kept once, but there was about one wait for each extent,
and the waits filled the run.
The statistics point to an uneven start. Placement kept the threads on two nodes for the first 1.6 s, while they filled the table. Node 1 peaked at 5.6 GB, where an even share is 2.1, and in the next run node 0 still had 6.4 GiB after 10 s.
One node sends about 190 MB/s, so that is 30 s. Nearly every list has a line in that node's share, so all threads wait until it is empty. Keepers other than the hashed homes would avoid the move. We did not build them.

## Judging by the outcome

A sixth rule would have met a sixth program. So finding a table now only starts a trial, and lines are on by default. Node 0 adds up all nodes' progress, first with pages and then with lines.

| Measure of progress | Verdict |
|---|---|
| Lines for each wait, against a fixed bar | Reasoned only. False tables had 2 to 11, but a walk has 1 and gains four times |
| Useful CPU time | It reads 0.00 to 0.02 cores both ways with skewed keys, where lines gain. It stays as a veto, for threads that seldom miss |
| A model of which pages would have been present | Reasoned only. It knows nothing of prefetching |
| **The table's lines that threads get through** | Built. With lines they are counted. With pages, the scout runs after one fault in four, and counts those before the next miss |

What the judge measured, in thousands of lines a second. Four nodes of one core, 200 us apart, and a table of twice a node's memory; one run each, on a busy host.

| | Pages | Lines, while pages move home | Lines, afterwards |
|---|--:|--:|--:|
| `count` | 31 | 1,008 | 3,450 |
| `lookup` | 44 | 834 | 3,200 |
| `count`, `zipf` | 45 | 95 | 266 |
| `walk` | 65 | 78 | 267 |
| `buckets mutexes` | 143 | **40** | 1,200 |
| `maps cuckoo` | 70 | 78 | 1,350 |
| The fifth false table, on two nodes | 61 | 2.8 | given up after 0.6 s |

The move can look like a loss, and takes 12 to 30 s on machines. So it is excused, if a list brings at least half as many lines as a page did.
My first excuse was that more pages were kept than lists were made, with a quarter as many lines. The fifth false table kept a trickle of pages, and so lost 30 times for 4 s. The move must now outrun one node's faults.
That program then took 3.5 to 19.7 s in six runs, with a median of 7.2, against 2.9, 10.1 and 12.1 with `--lines never`. The stand-in began no trial on nodes that were 77 and 87% full.

The first measure of pages costs about 0.1 s. Pages are cold then, which favours lines, so they are measured again for ever longer. A walk of 22 s had two such probes, and kept its lines.

**A stall can fool the judge.** With 32 nodes on four cores and a checkpoint every 6 s, lines fell from 260,000 a second to 200 for over a second. Pages then made 550, and won.
The table was not found again in the remaining 40 s, and the job had not ended.
So lines that have gained more than eightfold now earn a 32nd of that time, up to 30 s, which they must lose before pages are believed. Counting every gain kept a table that had turned false for too long.

### With default options

Four nodes of 8 cores, 200 us apart; `659e4096` and `420e2316` in turn. Thousands a second. Every run that ended was right.

| | `659e4096` | `420e2316` | `75158aa1`, earlier: median | Target |
|---|---|---|--:|--:|
| `count` | | 2,922, 4,879, 3,868 | 5,193 | 3,000 |
| `lookup` | | 1,888, 5,220, 4,170 | 4,866 | 3,000 |
| `count`, `repeats` | | 1,797, 2,258, 1,654 | 1,700 | 1,500 |
| `count`, `zipf` | | 335, 361, 296 | 359 | 300 |
| `walk` | | **208, 227, 201** | 204 | 500 |
| jellyfish | 34, 32, 47 | 1,029, 1,091, 975 | 1,058 | 30 times |

These runs last 3 s, so the stricter rule and the trial of pages both count against them. The release had 200,000 k-mers, against 5 million.
jellyfish is 30 times as fast by these medians, but is no faster than before: the release's earlier median was 52. ABySS ran out of memory under both, with a filter of half the cluster's 512 MiB.

### Wider rules, which we took out

With a judge, the finder could be bolder. The commit "Try lines on tables of small blocks, and on written tables that fit a node" has two such rules. Updates a second on the same nodes, one run each:

| | `--lines never` | Today | With those rules |
|---|--:|--:|--:|
| `maps cuckoo` | 17,000 | 370,000 | not run |
| `maps chains` | 27,000 | 19,000, not found | 49,000 |
| `maps shards` | 7,800 | 7,500, not found | 5,700, not found |
| `buckets stripes` | not run | 44,000, not found | 34,000, not found |
| `count`, spread, in a table that fits a node | 232,000 | not run | 1,429,000 |

- *Many heaps are one table, if the extents that one instruction has missed exceed a node's room.* The whole run of `chains` took 8.2 s in place of 4.3, probably since each thread then had to fetch its own nodes back. The judge does not see that cost.
- *An area that fits a node is a table, if half of the lines ahead are written and threads have stayed spread for 2 s.* The stand-in began no trial under it, on 32 nodes. It is worth having, but was not tried on hifiasm or minimap2.

In `stripes` most looks find nearly all of the next pages present, so they vote against. In `shards` no instruction gets as far as a look.
