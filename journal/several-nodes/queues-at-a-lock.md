# A queue should not make a lock slower

## The problem

On 32 machines with 1,024 threads, one checkpoint left an output's mutex at an eighth of its pace for 90 s, and Canu's overlapper passed 12 sections a second with no checkpoint at all.
Both show on one host. `scripts/knock` runs `workloads/tally.cc`, whose threads ask for about 410 writes a second. Canu's overlapper shows it with 256 threads on 16 nodes that are 2 ms apart.

## A visited page stays split

`tally`'s mutex shares a page with settings that all threads read. Time asleep on the mutex counted as waiting for the page's parts, so a queue joined the page. Readers then took the whole page from the visitors,
which kept the queue. Now no wait joins a page that has been visited in the last 20 s, and such a page is split again as a checkpoint ends. So is one with jump slots.

Writes a second in the 8 s that begin 2 s after the knock. One run each, on four cores of a busy host, 6 ms apart. The two changes were not timed apart.

| Knock | Before | After |
|---|--:|--:|
| A checkpoint | 118, 45, 21, 70 | 421, 437, 416, 416 |
| A holder sleeps for 1 s | 0, 44, 11, 271 | 348, 434, 432, 415 |
| Sections are long for 2 s | 22, 95, 91, 215 | 424, 410, 414, 415 |

## Canu: a lock that was not known for one

We first blamed its stays, but those were for two `fprintf`s to standard error around the section. libgomp's lock names no holder, sleeps on -1 and not on 2, and its section was too long to end within a visit.
So the word passed for a table's slot. Each visitor took it and went home, and missed 19 times with it held.

| Step | What the trace then showed | Sections a second |
|---|---|--:|
| Before | | 17 |
| A word is a lock once a thread waits for it after an exchange, or comes back to free it. Stays queue at a door | Each holder missed about five times. Its data was behind a pointer 10 KB up the stack, where learnt needs do not look | 16 to 100 |
| A stay rehearses its section | A `FILE` lock's count was the real holder's, so the rehearsal never unlocked, and was given up for good. A stay for one lock went home holding the next | 10 to 135 |
| It follows into the next lock, and takes a held lock's count and owner for zero | Learnt needs had grown to 50 pages of the threads' own work, since a stay cannot tell who holds such a lock | 45 to 125 |
| Needs are learnt only with a lock held, and only without a rehearsal. Pages that a section stores to stay split | Four cores were now the limit | 65 to 190 |

Those are single runs on a busy host, each with the steps above it. On a quiet host of 32 cores, three runs each in turn, against the commit that has only the first section's change:

| | Before | With the door, and a rehearsal for every stay |
|---|--:|--:|
| Canu, 512 threads, 16 nodes of 2 cores, 2 ms apart: sections of 3,720 done in about 26 s | 857, 882, 1,207 | all, three times, with the native overlaps |
| Its sections a second, once started | mostly 15 to 20 | 80 to 300 |
| `LOCK=spin-futex CHATTY=1 DELAY=2ms scripts/knock checkpoint`: mean writes a second from 2 s after it | 105, 59, 55 | 235, 213, 227 |
| `sections fprintf 1024 6 400 4`, asleep between rounds: rounds a second | 442, 485, no end in 11 s | 581, 628, 816 |
| The same with 200 records | 559, and twice no end | **no end, three times** |
| `scripts/knock long-for-good`, as above | 409, 406, 414 | **287, 312, 297** |

The last three shared 10 or 12 cores among 32 nodes, so node 0 had a small part of one. We take the losses to be the rehearsals' own time there, up to a millisecond or two each.
So a section is now rehearsed only while stays that go without keep missing (`policy/src/visits/foresight.rs`). That and the later changes were run only on four cores of a shared host, in turn:

| | Before | In the end |
|---|--:|--:|
| `scripts/knock long-for-good` | 396, 410 | 405, 409 |
| `sections fprintf 1024 8 400 200`, which asks for 2,560 | 1,495, 1,820, 2,086 | **1,018, 1,022, 1,071** |
| `LOCK=spin-futex`: a checkpoint; a sleeping holder | | 422; 421 |

So one loss was gone, and one was not. We blamed the door's hand-over, but [it was the rehearsal](#rehearsals-that-stopped-short).

On 32 machines of 8 cores, with every stay rehearsed, Canu's overlapper took 156 s for 1,979 natively, with the native answer. It had not ended after 330 s in an earlier attempt. All 256 cores were busy through two checkpoints.
For the last 10 s, when tasks are short, 668 threads queued at the lock. That is one run. In another, the stand-in that writes kept all cores busy between checkpoints, for half before. The first cut still cost about 5 s.

## How a stay comes by its data

| Design | Verdict |
|---|---|
| Follow the pointers that led to earlier misses | Kept. It is cheap, asks for everything at once, and suits a section of any length. It fails for data that is far from any register |
| **Interpret the section first, with its stores thrown away and every lock taken for free** | Built. It needs no history, and also says which locks follow. It misses one page after another, but with no lock held |
| Rehearse as a visit, and undo that | Reasoned only. It withdraws pages from the real holder, and starts again at each miss |
| Let visits write to standard error | Reasoned only. The lock would be held for a trip home and back, since the result cannot be guessed |

## The door

Stays polled for their turn, 96 were let in at once, and a checkpoint let in all. Now the runtime keeps the queue and calls each thread twice: to prepare, and to run. The lock sees one thread, or two if it names its holder.

| First design | What happened | Change |
|---|---|---|
| 48 prepare, and run in the order in which they came | Preparing took 160 ms on a slow link, so 300 passed in a second | 128 prepare, and run as they are ready |
| The longer nobody leaves, the more are let in | By reasoning: a checkpoint's pause would let in all | Any pause counts as one stall |
| A thread keeps its place until it is found outside | One that went to sleep outside kept it, and the rest passed at 20 a second | A stall gives up on those that were let in |
| Only those in the queue end a stall | Those of a stall queued at the lock itself, for longer than a stall, which let in more | Any stay that leaves ends it |

## Rehearsals that stopped short

In a trace of `sections fprintf`, holder after holder missed the second page of its batch. Its rehearsal had ended early, with the lock held, and had not been counted as too long. We take it that `%f` uses an instruction that
the interpreter lacks. That counted as a complete rehearsal, so the stay neither fetched the learnt needs nor taught any. Now one that ends with a lock held counts as too long, and its stay goes on to the needs.
In traced runs on four cores, holders' misses fell from 410, 478 and 516 to 20, 122 and 19. The rate did not rise there: 878, 414 and 496 before, and 801, 487 and 391 after.

## Guesses that took a whole array

With `CHATTY=1`, `tally` fell to about ten sections a second for up to five seconds, with no knock. Each thread's record is in one array, whose pages are split. A miss there widened a learnt need, until that covered the array.
Every stay then fetched all of its parts, for a second or more, and took them from the holder. A guess that is longer than a page now leaves split pages out.

Both are `c69a156e`, and each bears on one row. On a quiet host of 32 cores, three runs each in turn:

| 1,024 threads | Before | After |
|---|--:|--:|
| `SLEEP=1 sections fprintf 1024 6 400 200` on 32 nodes, 2 ms apart: rounds a second | 814, 1,269, 1,222 | 1,427, 1,473, 1,196 |
| `LOCK=spin-futex CHATTY=1 tally 1024 8 600 1` on 32 nodes, 1.7 ms apart: sections in the worst second, once under way | 203, 14, 6 | 386, 332, 464 |
| The same on 128 nodes | 19, 15, 0 | 336, 291, 239 |
| Its best second there | 382, 622, 433 | 497, 808, 814 |

The ranges of the first row overlap, so its gain is likely but not shown. The worst seconds are now the first, or the last, when threads also exit on the same cores. In a trace of 8 nodes, stays followed each other in about 0.5 ms.

## Standard error

Canu's 80 to 300 sections a second on machines were not its critical section's doing. Each task writes two lines to standard error, and each is a trip to the launcher with the stream's lock held.
The launcher had a machine of its own, 1.7 ms away, which allows 290 tasks a second. The log's samples agree: one or two threads in a call, and a thousand at a lock. Under `tools/links/run`, where it is also far, the chatty `tally` passed 110.

Lending a flooded standard error, as other files are lent, would end that. We did not build it, since a crash's last line could then be lost with its node. A launcher on node 0's machine has no such trip.

## Locks that spin for long before they sleep

With 1,024 threads on 128 machines of 8 cores, Canu's overlapper passed 5 sections a second. libgomp spins 300,000 times before it sleeps if there is a core for each thread, and otherwise 100 times.
Every earlier run had more threads than cores. We first guessed that spinners used up node 0's cores, but the report has 10.5 hours of misses at the spin's load: they fought for the lock's page. By the code, they got home in three ways.

| How a spinner came to be at home | Change |
|---|---|
| A stay that spun was sent home after about a millisecond, or just after it had won the lock | A stay at a `PAUSE`, with one of its locks taken, stays for up to 250 ms between futex calls. It gives way on a crowded node |
| A visit that spun to its last step committed, and counted as a reason to fetch the page | It is undone and summoned, if a section has been seen at that word. A barrier's flag has had none |
| The summons ended, since only a visit that got the lock could renew it | A stay that spins renews it, at most twice a second |

Canu's overlapper with 256 threads on 32 nodes of 8 cores, 2 ms apart, on eight cores of a busy host. The three changes were not timed apart.

| `GOMP_SPINCOUNT` | Before | After |
|---|--:|--:|
| 300,000 | Twice no end in 45 s. From over 200 sections a second it fell to 12, and to 4 | 30 s, 32 s |
| Its stays | 4,701 and 3,859 by then | 2,028, 2,151 |
| 100 | 32 s | 31 s |

A small OpenMP loop, whose threads sleep between sections, did not collapse there and did not gain. It passed 4,543 sections before and 4,225 after, against 5,771 with the short spin, in one run each.
Spinners still use the host's cores: to put them to sleep at the door is the next step. Unit tests force the second and third changes, and no test forces the first. `OMP_WAIT_POLICY=passive` turns libgomp's spin off.

## What is left

- **All contended locks are still served by node 0, one visit at a time,** and each visitor is a message of its own. A hot counter costs a trip for each thread. Neither was begun. `meeting.rs` is the place for the first; locks that
  nest, or that write one file, must share a host, and a rehearsal's list of locks could say which.
- Two later changes were not timed, since the host was overloaded: the door's last row, and keeping a rehearsal's parts from their neighbours' guesses. Before those, seven holders in ten missed their own record.
- `output` over native, and locked writes a second on many machines, were not measured again.
- Stays pass some hundreds a second when node 0 has under a core. Each costs two migrations, and each migration asks the launcher for the thread's affinity.
- **A ticket lock still collapses.** `LOCK=ticket scripts/knock none` gives 7 writes a second, as it did before. It is taken by an addition, so it is not known for a lock, and every unlock wakes all its waiters.
  In a trace of 256 threads, each section cost 280 wakes and as many visits, and its holder missed the stream three times. The door cannot simply queue them, since each has its ticket before it is known to wait.
  A lock whose waiters sleep on words of their own is not known either. To try next: summon at any word whose sleepers keep being woken only to sleep again, so that the door keeps the queue.
- Stripes and the replay of sweeps were not weighed.
- No simulation shows that every knock wears off. The door's tests show it for a pause, a stuck front and a queue at the lock itself.
