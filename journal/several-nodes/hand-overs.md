# Handing a mutex over promptly

## The problem

On 32 machines, 850 of an overlapper's 1,024 threads waited for the mutex under which they write their results. `workloads/output.c` shows it on one host.
Traces showed that each trip of the mutex's page served one thread. The thread that was woken waited a 20 ms slice for a core, and the page only 2 ms for it.

## What each change gains

`output steady 1024 5 1` on 32 nodes of one core, 1 ms apart, on one quiet host. Each row leaves out one change, and is one run.

| | Writes a second |
|---|--:|
| Before (`7a2d7bce`); some threads never wrote | 590 |
| **With everything** | **3,121 and 3,317** |
| A thread that is woken for a shared mutex does not go first | 218 |
| One that has unlocked it does not give way at once | 1,264 |
| The file's loan is not asked for when the mutex comes | 2,067 |
| The section's pages are not asked for together | 2,610 |
| A preempted holder goes to the back of the queue | 2,854 |
| One slow section makes a node forget the mutex | 3,168 |
| Other nodes' sleepers are not roused while there are local ones | 3,204 |

The last two show no gain here, since with the rest in place the page seldom leaves locked. They bound the damage when it does: in a prototype without the
holder's priority, forgetting cut 3,420 to 855. The last store of a loan now returns it too, which saves a round trip by counting, and was not timed alone.

Two changes are for plain mutexes. These are operations for each round trip, with the options of `scripts/bench-locks --nodes 32 --delay-ms 16 --work-ms 160 --seconds 4`, one run each.

| Change | Idiom | Without | With |
|---|---|--:|--:|
| A miss on the way to a lock is no evidence for a split, if what follows has changed | `mutex` | 4.6 | 53 |
| Each waiter for a split mutex has a pin of its own | `mutex-slots` | 9.2 | 34 |

A page needs 16 round trips to tour 32 nodes, so 64 is the most that any design which moves it can give. `striped` gives 46, and `writer` only 8.

**A hold could wait for its own node.** Node B asked for a split mutex's word and, on a guess, for its owner field. The holder's store to that field then queued behind
a transfer that was held back for its sake, for 50 ms. A hold now ends if a thread here needs any page of that transfer. The simulator checks this; bowtie2, where it was found, was not timed again.

## What it costs

| | Before | Now |
|---|--:|--:|
| `output steady`, two nodes of 16 cores, 1 ms of work: writes a second | 5,460, 5,487, 5,787 | 6,124, 6,746 |
| The same with 20 ms | 681 | 1,072 |
| `hot-page mutex 32`, four nodes of 8 cores, the slow link: million a second | 7.2 to 10.6 (four runs) | 9.9, 10.1 |
| `output own 256 24 5`, 32 nodes: writes a second, against 5,008 natively | 1,868 | 1,857 |
| The lean stand-in, four nodes of 8 cores: seconds | 4.04, 4.15 | 4.07, 4.14 |
| SKESA | 13.3, 12.9 | 12.8, 12.5 |
| racon | 7.7 | 7.2 |

The other programs of the table were not timed.

## What failed

- **Rousing every sleeper** (`Wake a shared mutex's sleepers on other nodes at the first unlock`) made a herd: 3,845 and 4,151 on two nodes of 16 cores. Now one sleeper of
  each other node is woken. That undoes a choice in [lock-convoys.md](lock-convoys.md), which was right only while a chain of wakes waited for the scheduler.
- **Learning which loads lead to a lock** (`Do not take a mutex for false sharing`). glibc reads a mutex's kind first, and we expected a fault at the `lock cmpxchg` to
  follow and teach us so. But the load is often served together with another thread's store. The page was split before the node had learnt, and `mutex` gave 5.3. A look at the next 256 bytes of code needs no state.
- We guessed that the 150 us from one waiter to the next was the scheduler's. A switch takes about 15. About 75 go on the program's page of globals, which was split at its start
  and which the section reads. With `--no-split-pages` the rate is 4,215.

## What is left

`output rounds 1024 24 20` gives 897 a second. That is 75% of the native 1,204. Its joins are still serial.

A turn of 32 writes takes 10 ms: about 3 for the page and then what it guards, 2 for the loan, and 5 for the sections. To reach 10,000 a second it would have to take 3.2.
The guarded pages and the loan would have to go straight to the successor, or [the section to the lock](visits.md).

Asking for a section's pages and file together was [later deleted](visits.md#what-we-deleted).

Only glibc's mutex names its holder, so other kinds get the prompt wake but no escort. A section's second file is not asked for.
