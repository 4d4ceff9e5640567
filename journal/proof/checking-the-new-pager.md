# Checking the new pager, split pages and the mended defects

The problem: in one round the pager's driver, the allocator and placement were replaced, pages came to be split, and seventeen
defects were mended. Someone who wrote none of that read it, ran every campaign against [the promises](../../docs/promises.md), and
checked the tests that had been changed. The campaigns ran on virtual machines of 8 AMD cores, whereas the code was written on Intel.
The fixes below are the checker's own. [A second checker](#the-check-repeated-on-the-last-commit) reviewed them, and found a sixth bug.

**One run read a wrong value, which is bug 5.** None lost a confirmed checkpoint, or ran a thread without a lease. Five bugs were found in the runtime,
and four gaps in the checks.

## Bugs in the runtime

**1. A checkpoint copied gigabytes of zeroes while every thread stood still.** One trial in 110 reported that a full disk had stopped
the job for 21.5 s, against a limit of 20. The first guess was that the host's own disk was slow. Stacks taken during such stalls all
showed the launcher's cut instead. When more than 64 deleted files are open, the rest are copied aside at once, and that copied their holes
too. The inventory makes files that begin at 4 GiB. The full disk only made it likelier: no checkpoint commits, so more files count as changed.
Holes are now skipped. With the same two seeds, 40 full disks under the inventory gave:

| | Failed trials | Stalls over 7 s | Longest, s |
|---|--:|--:|--:|
| Before | 3 of 10 | 11 | 29.4 |
| After | 0 of 10 | 0 | 2.3 |

Deleted files that really are large, beyond those 64, are still copied during the cut.

**2. A stuck disk stopped every thread.** The fault `slow-disk` freezes a disk for up to 25 s, the limit on a stall is 20 s, and
a stall of 17.9 s had been seen. The test could have been called wrong, since the promises excused it. But a checkpoint can be taken again, so
nothing justifies waiting for one, and the system was changed. There were two ways to stall:

- A node opened its new segment when it was told to stop, by when the other nodes had stopped their threads. That waits 10 s for the store, which
  explains the stalls of 10.3 s that earlier campaigns saw, and one in 40 here. Segments are now opened in a step of their own, before any thread
  stops. It costs one more round trip for each checkpoint, outside the pause.
- A thread that stores to a page which has not been saved yet forces a copy. If 64 copies were waiting, it wrote its own, under the shard's
  lock, for as long as the disk took. With the new pager that thread may also be the one that handles the node's messages. Now other threads do all
  the writing, and if they finish nothing for 4 s, the checkpoint is given up.
  A guest that keeps rewriting 900 MB had one store frozen for 25 s, 80 ms into a checkpoint. Before, it stood still for 25.2 s in one run of three, and not at all in
  the two in which the freeze missed the saving. Now it stood still for 4.1 s in all three.

Giving up as soon as 64 copies wait was rejected unmeasured: a program that stores faster than its disk can write would never get a checkpoint.
The first test of this passed without the fix, because a checkpoint lists the stores before it stops anything, and waited there.

**3. A thread could be deaf to interrupts.** Host threads are used again. A guest that left during a direct call left `SIGIO` blocked. If the
next guest was also just past a system call, as a new thread is, it was entered without the kernel and kept that mask. On a node with no free
core, messages then waited for the listener, which looks every 50 ms. It was found by reading, and cost only time; how much was not measured.

**4. Translated code ran some branches as Intel does, on AMD too.** AMD obeys an operand-size prefix on a branch, and Intel ignores it. The
instruction fuzzer failed at its 86th case, so the project's tests failed on AMD. No compiler emits such a branch. They are now left to the CPU, and
the fuzzer reads them as its host does. It then passed 100,000 cases on AMD.

**5. An instruction that straddled a split page could be applied twice.** In the last of three memory campaigns, with random splits, the last seven bytes of a page
had their old value. An operand that lies in two pages is worked on in a copy, which is then stored. That store can fault when it is partly done: if the split
page has just been joined, or the whole one is taken away meanwhile. The registers were then put back and the instruction run again, so an `xor` undid itself.
A guest that only adds to words which straddle pages went wrong in 2 of 3 runs of 12 s. Making the store indivisible would need the pages pinned, and was not
tried. Instead an instruction that both reads and writes such an operand now joins the page, and that guest has been right since. Plain stores can safely be repeated.
The fuzzer missed it because nothing changes there between the copy and the store, and the checker's own reading had missed it too.

## Gaps in the checks

- **No trial ever asked a stale store anything.** After `old-disk` and `empty-disk` the job has gone on without the node before it is back. Now in two of three
  trials a node comes back so in the middle of a `blackout` or a `lose-record`, where it is counted and read from. The runtime was right each time.
- **No trial split pages at random.** A third of those with a self-checking guest now do. SQLite with constant migration is left out: the first such
  trial did not finish in its 90 s. Alone, Python took 121 s to start with both test modes, 2 s with migration only, and under 1 s with splitting only.
  It made progress throughout, eight bytes to a miss.
- **Two seeded bugs were not caught.** `futex-ends-at-untouched-part` survived, since in the scenario that was meant for it the waker held the part, and
  its wake could not be overtaken. With `hold-without-limit` the model checker never finished setting up. There is a new scenario, and set-up holds nothing.
- **A seeded bug in the worker was bound to survive** a plain run, since no model runs that code. Such bugs now always meet the real binary, whose memory tester catches it.

## What the reading cleared

| Suspicion | Why not |
|---|---|
| An interrupt hides the kick that ends a lease | The kick stays pending, and is taken before the next instruction. During a direct call both count as a kick |
| A thread waits for a core, and sets its lease's timer too late | In 1,000 tries on each vendor, a timer set in the past stopped the guest before one instruction |
| A lost interrupt or alarm hangs a node | The listener polls sockets, the alarm and the bulk queue every 50 ms whatever happens |
| A thread sleeps with a lock that a thread on its core needs | No guest thread holds a lock across a wait. The splitter does, but it needs no core |
| Coalescing loses a timer, which nothing would make up for | Whoever takes the alarm either serves the timers, or has seen a batch whose end will |
| Running ahead loses the reply that its thread waits for, or fetches parts | It asks for rights with a mailbox of its own, and keeps to the window |
| A wake-up is lost between a thread's last look and its sleep | Both are decided under the task's lock |

Two things were left. While one thread reads a connection, the listener counts that connection as work and polls without yielding. And two threads
that ask at once when a delayed message is due can both leave the alarm unset, which only `--link-delay` can meet. Each costs at most a time slice or 50 ms.

**The placement test that timed out was not hung.** Its guest stays in a phase until it has been spread. A copy that reports each short thread was run eight
times at once on 8 cores, beside 30 busy loops. Seven runs stayed in that phase until they were ended at 120 s: all four at 2b96f97, and three of four
with the new placement. Each joined 1,185 to 2,089 threads, and no thread waited more than 1.5 s. On such a host spreading gains nothing, so the
test can still time out there.

## Tests that had been changed

| Test | Verdict | Evidence |
|---|---|---|
| `after_a_stop_with_no_checkpoint_new_input_is_read_afresh` | Stricter: the files must be undone, and `resume` must refuse | It fails 3 of 3 times against 49ee6da |
| `damage-then-loss` (5f6295c) | Stricter. Trials that have it are no longer also short of memory | 6 of 6 trials fail against 49ee6da, and none now |
| New kinds of fault | No limit moved, and each new excuse needs its own fault. A seed deals other plans now, so older seeds in the journal need their own commits | Read |
| `a_paused_inner_node...` (a1c1940) | As strict: only the order of two signals changed | Read, and run |
| Removed with delegation (712e9a5) | Sound. What did not depend on it was kept. The campaign's random mode had no successor until now | Read |
| Removed with the porters (2b96f97) | Sound: the memory tester's case tested two switches that are gone, and the test of limits polls where it waited, with the same bounds | Read |
| True and false sharing (716fd3c) | The rule changed and the test did not. It still asserts both answers | Read, and run |
| The models of placement (8621936, 79e47d0) | **Looser.** Six limits rose by 0.6 to 6%. The cost of failed trials was held to 7% of 10 s, 4% of 60 s and 3% of an hour, and now to 10% of 30 s, 5% of 300 s and 4% of an hour. They bound speed, not answers, and were left | Read |
| The bounded fault tests | They now return early without etcd or make, and say so | Read |

## Runs

| Check | Build | Amount | Result |
|---|---|---|---|
| Fault campaign, seeds 112 and 113 | 0b98ab4 | 110 trials, 473 faults | Bug 1 in one trial |
| The same with stale stores and random splits, seeds 200 to 205 | 061c84d | 102 trials, 438 faults | None failed |
| The same with the new prefetcher, seeds 207, 212 to 214 and 216 | 23cc30f | 85 trials, 378 faults | None failed. Seed 207 had the calling ledger |
| Only blackouts and lost records, seed 21 | Before 44d15cc | 18 trials, 36 faults | The slow SQLite trial above |
| Litmus tests and memory tester | 0b98ab4 | 300,000 trials, 14 runs | Nothing |
| The same | 061c84d, 23cc30f | 90,000 trials and 14 runs each | Bug 5 in one run |
| Simulator, model checker, recovery model | 0b98ab4 | 100,000 seeds, and the large scenarios | One seed met the documented exception |
| Seeded bugs | 0b98ab4, or as each was mended | 77 | All caught, three of them after the changes above |

On four separate machines the ledger ran with random splits, and beside it hifiasm and minimap2, over and over. At 02b4add there were two losses of power, pauses of
2 and 14 s, a node cut off, a pair split one way, and an empty disk. At 23cc30f there were a loss of power with an empty disk, a pause, a node cut off, and a machine
destroyed. Both records passed, with 82 checkpoints traced and no stall over 10.6 s. All 42 runs of the two programs that finished gave their native answers, 13 of them after recoveries.
Four more ended with status 125, rightly: three were started on the destroyed machine, and one lost three of its four nodes when the test was dismantled.

## The check repeated on the last commit

Someone else then read the five fixes and the commits after 23cc30f, and ran everything again.

**6. A string move could read bytes that it had overwritten.** This is bug 5's sibling, and was found by reading. On a split page the runtime carries out
`rep movs` itself, by reading up to a page and then storing it. If the page has just been joined, and is taken away during that store, the piece is done again.
When it overlapped its own source downwards, as in a `memmove`, the second reading was wrong. No campaign met this, but a test that keeps taking the page away failed three times
in three. Now no piece overlaps its source (4879481). Nobody else has reviewed that fix.

**7. A store could be partly made twice.** Bug 5 says that plain stores can safely be repeated, which holds only if no other thread writes those bytes meanwhile. A store that
straddles a split page's edge, or a string store that uses a split page, can be partly made, fault, and be made again. A thread that overwrote the first bytes in between
would lose its store. That takes a data race with the unfinished instruction. It was found by reading and has not been seen.
Bugs 5 to 7 have one cause, which is that the runtime stored to a whole page for the program. Now it stores only to split pages, where a lock makes the store indivisible.
Otherwise the split page is joined and the CPU makes the store. So a string move *from* a split page joins it too. The test of bug 6 now checks that nothing is stored.

| Check | Build | Amount | Result |
|---|---|---|---|
| Fault campaign, seeds 200 to 207 | 5fad519 | 136 trials, 599 faults, 773 checkpoints traced | None failed |
| The same | 4879481 | 136 trials, 594 faults, 784 checkpoints traced | None failed |
| Only SQLite, all split at random, seed 31 | 4879481 | 6 trials, 45 faults | **One failed**: see below |
| Litmus tests and memory tester | 5fad519, 4879481 | 90,000 trials and 14 runs each | Nothing |
| Simulator, model checker, recovery model | 5fad519 | 100,000 seeds, and the large scenarios | One seed met the documented exception |
| Seeded bugs | 5fad519 | 77 | All caught. The two in the mended file were caught at 4879481 too |
| Four separate machines | 4879481 | A loss of power, pauses of 2 and 14 s, a node cut off, an empty disk, a machine destroyed | 55 checkpoints traced, and no stall over 10.8 s |

Beside that last run, all 26 runs of hifiasm and minimap2 that started gave their native answers, 8 of them after recoveries. One more was rightly refused, since it named the destroyed machine.

The trial that failed had the combination that the campaign leaves out: SQLite, random splits and constant migration. It broke `RunsAgainSoon` with 34.9 s of silence after a kill.
Threads were running again after 0.8 s, and the answer was right, but Python took 77 s to start and so had written no line yet. That slowness of the two test modes together was [mended later](../scale/working-set.md).

| Changed test | Verdict |
|---|---|
| SQLite with migration is not split at random | No older trial is weaker, but it avoids the failure above instead of mending it |
| The fuzzer decodes as its host does | As strict: the CPU is still the judge of every case |
| `stores_to_a_huge_frame_are_in_the_next_checkpoint` | New and sound, but it passes idly where there are no huge frames |
| `a_thread_goes_back_to_native_code_at_once_or_else_at_a_review` | As strict, with a second case and a time limit |
| Two models of placement (3bca8be) | **Looser**, by the 2 s that a trial is now charged: 31.2 to 33.2 s, and 32 to 34 s. They bound speed, not answers |
| `trials_of_a_truly_shared_page_become_ever_rarer` (96341fc) | **Looser**: a vain split may last 200 misses instead of 60. It too bounds only speed |

## And after bug 7

A third reader found no fault in that fix, and judged its replaced test as strict. At 4d9caab, 180,000 litmus trials and 40 runs of the memory tester found nothing.

**8. A message of ours could begin in the middle of the program's line.** One of 136 fault trials, with 601 faults, failed. SKESA was stopped with half a line on standard
error, and "stopped at checkpoint 4" followed on that line, where the checker does not look. The stop and the resumption were right. A user's script would have missed the message
too, so the launcher was changed and the checker was not: it now ends the program's line first. The first version watched only descriptor 2, and its new test
showed that a shell writes through a duplicate. With the same seeds, the campaign then passed at 6799280: 136 trials and 597 faults.

One thing was left. The instruction fuzzer allows a quarter of its misses to end in a join. Its own seeds give 23.9%, and eight new ones gave 25.0 to 26.2%, with no difference
from the CPU in 400,000 cases. A change to its generator may trip that limit.
