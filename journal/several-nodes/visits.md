# Running a critical section where its lock is

## The problem

A page needs 16 round trips to tour 32 nodes, so [prompt hand-overs](hand-overs.md) cannot pass 64 operations a round trip, of a possible 93. A spin lock
made 2.6. On 32 machines the stand-in's `correct` phase kept 14 of 256 cores busy, while its threads waited for three mutexes in one page.

## How to make a visit exact

A prototype copied the thread's stack, rehearsed the section, and then ran it against the host's page tables. Other threads could see the stale stack, and a
visitor's store could pass a local thread's load.

| Design | Verdict |
|---|---|
| Store to the page tables, with a `membarrier` before each later load | Reasoned only. It interrupts every core several times a section, and nothing can be undone |
| Withdraw the host's pages for each visit | Reasoned only. Three system calls a page, and local threads hold the lock when visitors come |
| **Withdraw them until somebody else needs them, and have local threads visit too** | Built. A visit is a transaction on private bytes, with no rehearsal and no fence |
| Write-protect lent pages, and leave them readable | Unsound. A neighbour can learn of the unlock first, and then read the old stack |

So one operation of the protocol serves both ends. Three things needed more than that.

- A revocation of rights is answered only when no page that it covers is out, since withdrawn bytes escape `mprotect`.
- From a visitor's first `write` until it commits, the node's loans cannot end. Otherwise a later load could come before the write.
- A host fetches a page of a private file for writing only if it is dirty. The visit may be undone, and the page would stop following its file.

## What it gains

Operations for each round trip, from `scripts/bench-locks --nodes 32 --delay-ms 16 --work-ms 160 --seconds 4`, on four cores of a loaded host. "Before" is one
run of `d5183c9d`. The other column has two runs, and all other changes since then too.

| Idiom | Before | With visits | Best possible |
|---|--:|--:|--:|
| `mutex` | 50.5 | 92.9, 93.0 | 93 |
| `mutex-slots` | 32.6 | 88.8, 91.1 | 93 |
| `spin` | 2.6 | 91.9, 92.1 | 93 |
| `striped` | 42 | 89.6, 90.5 | 93 |
| `rwlock` | 31.1 | 93.1, 93.1 | 102 |
| `counter` | 87 | 92.1, 93.1 | 93 |
| `writer` | 6.6 | 88.3, 91.9 | 93 |
| `openmp` | no end in 40 s | 62.3, 65.4 | 90 |
| `steal` | 39.7 | 76.1, 78.1 | 128 |
| `queue` | no end in 40 s | 17.0, 20.3 | 91 |
| `barrier`, trips a round | 19.5 | 9.6, 10.0 | 1 |
| `broadcast`, trips a round | 22.1 | 6.6, 7.9 | 1 |

On a host of 32 cores, 1 ms apart, three runs each in turn:

| | `d5183c9d` | `9ab6162d` |
|---|--:|--:|
| `output steady 1024 5 1` on 32 nodes, writes a second | 2,478, 2,816, 2,976 | 3,012, 3,155, 3,300 |
| `hot-page mutex 32 3` on four nodes of 8 cores, million a second; 21 natively | 9.2, 9.5, 9.8 | **4.6, 4.7**, 9.8 |
| `barrier`, 16 ms apart, trips a round | 21.3, 26.3, 26.7 | 8.0, 8.1, 8.2 |

Visits by themselves on that host, with one build of `9ab6162d`:

| | `--visits never` | `auto` |
|---|--:|--:|
| `output rounds 1024 24 20` on 32 nodes of one core, writes a second; about 1,160 natively | 1,141, 1,146, 1,147 | **905, 912, 918** |
| `hot-page mutex 32 3`, million a second, six runs | 11.5 to 17.6, median 12.6 | **7.1 to 13.1, median 11.3** |

The first loss is probably node 0's. A profile shows about 240 us of its time for each visit that writes 16 KiB, spread over many functions. That makes 6 s for its one
core, on top of a full share of the threads, and the run takes 5.5 s longer.

Visits by themselves, on four real cores, with nodes of one core 2 ms apart. Each figure is one run.

| | `--visits never` | `auto` |
|---|--:|--:|
| The stand-in's `correct`, 8 nodes, seconds; 1.8 natively | 8.9 | 4.6 |
| `hot-page mutex 32 3`, 4 nodes, million a second | 25, 19 | 34, 33 |
| `hot-page mutex 4 3` | 23, 19 | 20, 20 |
| `hot-page tickets 32 2`, thousand a second | 29 | **24** |
| `bins 32 100`, seconds; the second wrote a log | 22.0 | **23.4** |
| racon, 100 kb, seconds | 5.1 | 5.3 |
| `output steady 1024 5 1`, 32 nodes 1 ms apart, so that the host has an eighth of a core | 1,382 | **847** |

## What failed

The mechanism worked at once. Nearly every failure was of one kind: **visitors and threads that fetch the page undo each other, and the mixture lasts.**
These are single runs, each with the changes above it.

| First design | What happened | Change | Gain |
|---|---|---|---|
| Follow the page's owner | A page that moves every half trip is never caught | After a miss, go to a node that fetches it | `counter` 81 to 90 |
| Fetch the page after three waits | That fed the tour | Sleep on the mutex; let one thread take the lock home | `writer` 0 to 18 |
| 12,000 instructions a section | The writer's catching up is longer | 400,000, while that is rare | `writer` 18 to 69 |
| A mutex in a split page moves with its neighbours | Readers of a `FILE *` beside it took the lock's word | Those groups are deleted | `mutex-slots` 14 to 66 |
| Meet at a hash of the extent | Nested locks pulled each other between hosts | Meet on node 0 | `queue` from no end to 15; `openmp` 14 to 57 |
| One dense visit bans a node | That node then spoilt all others' visits | The host must have seen three | `writer` 67 to 88 |
| Fetch whatever is lacked before a lock | libgomp's loop over its team passed for an approach | It lasts 64 instructions | `openmp` had given 19, 28 and no end in 3 runs of 6 |

**A spin that was always undone never ended.** A visitor gave up at its first `pause`, to wait for the word to change. musl's locks and libgomp's barrier spin for a while and
then sleep, so their threads hung or crawled. Now a visitor spins 128 times first, and once it has been called back it commits however far it has come. Random visits had
missed this, because they often give up.

Two smaller changes came with node 0, and were not timed alone: a holder that comes back is known to be in its section, and a visit that takes no lock costs four times as much credit.

Two wrong guesses cost time. We blamed visits for a threefold loss on `hot-page`, which came from our own logging: it delayed misses past the 150 us by which residence is judged.
And we blamed translated code for a slow `correct`, but translation alone cost it nothing (2.1 s against 2.2).

## The second pass

On a quiet host of 32 cores, three runs each in turn. The columns differ by all the work between the two commits. [Pools](pools.md) have their own page.

| | `8a4011b0` | `a8d574a3` | Native |
|---|--:|--:|--:|
| `output steady 1024 5 1`, 32 nodes 1 ms apart, writes a second | 3,587, 3,653, 3,951 | 5,516, 5,647, 6,171 | 19,355 |
| `output rounds 1024 24 20`, the same | 904, 914, 925 | **882, 918, 928** | 1,243, with 12 rounds |
| `barrier`, 16 ms apart, trips a round | 6.5, 6.7, 7.1 | 3.7, 3.9, 3.9 | |
| `hot-page mutex 32 2`, four nodes of 8 cores and the slow link, million a second, six runs | 9.6 to 14.6 | 28.1 to 34.2 | 25.4 to 29.0, with 8 threads |
| The same with no delay | 13.3, 14.0, 34.0 | 30.1, 31.7, 35.4 | |

Each change by itself, in single runs on four cores of a busy host:

| Change | Measured by | Before | After |
|---|---|--:|--:|
| A poll's visits are one batch, and a futex wait reads a kept page without mapping it; with the faster interpreter | `barrier`, trips | 10.4 | 6.9 |
| A page that is split without a trial has a first term of 125 ms | `hot-page mutex`, million a second | 23 to 26 | 27 |
| The misses that follow a join do not split the page again | The same | 27 | 38, 40, and once 18 |
| No term is shorter than 100 misses; three runs each in turn | `mutex-slots`, 16 ms apart, operations a trip | 70.8, 90.0, 92.0 | 86.9, 88.9, 92.7 |
| A visit is charged only for the time that a core is idle | `hot-page tickets 128 2 200`, without remote additions | 8,200 | 17,800 |
| The parts of an array of counters are fetched | Three batches of `kt_for` with 1,024 threads on 16 nodes, s | 8.3, 5.4, 10.2 | 6.3, 4.9, 4.7 |
| A visitor lends the record that a register points to | `bins 64 200`, first phase, s; it took 10.5 at `8a4011b0` | 11.8 | 10.3 |
| What a visitor did before it found its mutex held commits | The guest `condvar` on four nodes, with checkpoints 20 ms apart, s | 5.9, or no end | 0.5, 0.7 |

**The tight loop's loss was not about its mutex.** The pages of its barrier and its jump slots were split while it started. The loop read both, so it ran translated for the whole run.
We had blamed visits, and then the splitting of the mutex's page.

**Undoing a whole visit could stop everybody.** glibc's `pthread_cond_signal` may wait, with the mutex held, for woken threads to drop their references. Their visits did that, found the mutex held, and were undone.
Nothing moved until they were called back, 40 ms later. If a checkpoint always came sooner, nothing ever did.

Three changes were not timed. A counter that only one thread has visited 64 times is split off and fetched. A visit that writes a file goes to node 0. And a visit may queue for twice as long as its thread's last:
on 32 machines, `output rounds 1024 200 20` made 134,000 visits for 66,000 writes, and the median miss took as long as a visit was allowed to wait.

### What we deleted

| | With | Without | Verdict |
|---|--:|--:|---|
| Remote additions: `tickets 128 2 50` | 41,600 | 40,400 | Deleted at `a396d061`. racon and bowtie2 made at most a few hundred in a run |
| `tickets 32 2 20` | 34,000 | 33,200 | |
| `tickets 4 2 100` | 8,900, 8,500 | **5,900, 3,900** | One node would give 10,000 |
| Escorts: bowtie2, 32 threads, s | 34.2 | 33.6 | Deleted there too |
| `output steady --no-file-loans` on 4 nodes; on 16 | 305; 71 | 330; **50** | |
| Rousing: the same | 305; 71 | 172; 85 | Kept. Without it one thread made 467 of the writes, against 62 |

## What is left

- `output steady` is at 60% of its target, and `rounds` at 74% of native. A visit that writes 16 KiB costs node 0 about 160 us, of which the interpreter is under a sixth.
  The rest is thinly spread over signals, copies, sealing, and a store to the launcher for each write. Gathering those stores is the next thing to try.
- `queue` gave 5 to 8 operations a round trip in five runs, and `8a4011b0` gave 4.7 beside them. We have not found why that commit no longer gives the 17 above. The producer's misses on reused pages take the time.
- A node runs one visit at a time, which is about 40,000 a second for a counter. Locks that have toured all end on node 0.
- A section that reads a file cannot visit. Its thread now [goes in person](in-person.md).
