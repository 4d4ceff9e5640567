# The fault campaign

The problem: to know from outside, trusting nothing in the runtime, that a job which met failures gave the right answer.
[promises.md](../../docs/promises.md) says what is checked. All runs here were on one 32-core host that was doing much else,
at a load average of 50 to 120.

## Decisions

**The guest is not deterministic.** A deterministic one writes the same bytes when it runs a round again, so a file that was
not undone, or a line that was released too early, looks right. The ledger draws fresh randomness each round. That also makes
"a confirmed checkpoint is never lost" exact: a line from before the request is in the final journal, with the same chain, or
it is not. (Only reasoned about; no deterministic ledger was built.)

**Threads are watched through `/proc/PID/mem`.** A node that is cut off cannot report that its threads still run. So a thread on
each node counts in a page of its own, and the recorder reads that every 10 ms.

**Disks are real.** Each machine has an ext4 on a loop device. Power loss is `EXT4_IOC_SHUTDOWN` without a flush, a full disk is
`fallocate`, and a slow one is `fsfreeze`. One node's power loss cannot show a missing sync, since the other copy is still in a
page cache; hence `blackout`.

## Can it fail?

Unit tests spoil a sound history in each way. Besides, seven bugs were put into a copy of the real binary, by hand:

| Bug | Trials that failed | Reported as |
|---|--:|---|
| Threads ignore the lease | 1 of 1 | `OldThreadsStopFirst` |
| Segments are not synced | 2 of 2 | `Finishes`, after a blackout |
| `checkpoint` returns before the commit | 2 of 2 | `ConfirmedIsKept` |
| Changed pages count as unchanged | 2 of 2 | `RightAnswer` |
| The undo log's names are ignored | 1 of 2 | `RightAnswer` |
| Nothing is collected | 2 of 2 | `DiskUseIsBounded` |
| Checksums are not compared | 0 of 2, then 3 of 6 | `Finishes` |

The last was missed at first: damage to the manifest halted the job before any page was read. Now half of the corruptions touch
only the nodes' segments.

## Bugs found

1. **A wrong answer after `resume --from-copies`.** With the undo log lost, files made after the checkpoint stayed, with only a
   warning, and the ledger's `O_EXCL` met one. Now `resume` looks where the job has worked, and halts with a list. Deleting them
   unasked was rejected: they may be someone else's. Files elsewhere still go unnoticed.
2. **Installing any library made recovery impossible.** The origin is not told of `munmap`, so `/etc/ld.so.cache` stayed an open
   input for ever. Found by luck: the file changed during a campaign, and ten trials halted. It would also have refused a resume
   on any machine with other libraries. The origin now maps a copy. A first guess, that later checkpoints failed too, was wrong:
   a replaced file is saved as an orphan, and the next checkpoint cured it.
3. **A launcher that woke after a takeover removed its successor's control socket**, when it failed in some other way before
   learning that it was deposed. The job ran on, out of reach of `status` and `checkpoint`. One in ten such pauses.
4. **A split between two nodes stalled the job for 19 s, not 9.** A member tried to load from the node that had been left out,
   and waited 10 s. It was within the limit, barely. Members are now asked first; the longest since is 10.5 s.
5. **A launcher that had waited for silent nodes gave up just as they came back**, at the first refused connection, because the
   waiting had used up its attempts. Only the campaign's double failures guard this fix.

Two more were mended later. If the record could not be written when the program ended, a later `resume` said that no copy of the
manifest was left. Now the stores' closed ledgers are kept, even local ones, and it says that the job has finished. And a checkpoint's
format number had to be raised by hand. Now records and manifests carry the hash of the build's sources, and any other build
refuses them in one line. The price is that a job cannot be carried across an upgrade, however harmless.

## Where the test was wrong

- libfaketime moves CPU-time clocks too (a thread had used -8,639,999 s), which no real jump does, and a worker panicked. A small
  library now moves only the time of day.
- After two failures it demanded progress while two of three nodes were still down, if a standby was waiting. Now the machines
  come back after at most 95 s, and progress is demanded from then.
- A stall before the ledger's first line was not measured.
- The recorder once removed the whole working directory, which the first version of fix 1 had listed, and crashed.

## Were the changed tests still strict?

Six changes to fault tests were reviewed by someone who had not made them.

| Change | Verdict | What was done |
|---|---|---|
| The recovery model counts runs apart that are beyond any quorum | **Too wide.** The limit is real and documented, and takes three failures. But any broken promise in such a world was excused, however often | A missing copy is never excused, and the campaign fails above 1 in 50,000. The 4 in a million (seeds 15,012, 557,982, 683,906 and 808,394) all went back to an older checkpoint, as the limit says. A rarer bug in those worlds could still hide |
| The store's privacy test expects 9 files, not 8 | **As strict.** The ninth is the store's identity, and its mode is checked like the others' | Nothing |
| Our own library replaced libfaketime | **As strict, but both were weak.** Both left monotonic clocks alone. Both were loaded only into nodes, whereas it is the launcher that reads the time of day | A new test resumes a job under a launcher whose calendar is a year behind, and then ahead. No test stops a real monotonic clock; only the model, which has no clock, covers that |
| After two failures, progress is demanded only once the machines are back | **Too weak.** It is right when two machines are away. But it also covered a killed worker, launcher or connection beside at most one absent machine, where a recovery that hung until the repair would have passed | In those cases a checkpoint must now be confirmed before anything is mended |
| The test of `--from-copies` passes `--keep-new-files` | **Too weak.** It went round the very check that bug 1 added | It now makes a stray file, and requires a halt that names it, before it uses the option |
| The stand-in was dropped from the bounded share | **Too weak.** Nothing else in that share compares an assembler's answer after a failure | Put back as it was |

## Runs

| Seed | Trials | Faults | Failed trials |
|--:|--:|--:|---|
| 1 | 14 | 28 | 2: bug 1, libfaketime |
| 2 | 56 | 267 | 3: progress demanded without a majority (one showed bug 5) |
| 3 | 22 | 99 | none, before the recorder crashed |
| 3 | 60 | 281 | 1: bug 3 |
| 4 | 6 | 23 | none |
| 1 | 56 | 211 | 16: bug 2 in ten; five when the host's own disk filled up, and one more whose etcd died then |
| 1 | 56 | 260 | none |

The last is `scripts/campaign-faults --jobs 16`, and took under four minutes. It traced 270 confirmed checkpoints to the answer,
and watched 221 changes of epoch. Stalls are the ledger's (about 20 MB), after faults that came alone. A blackout lasts 1 to 20 s.
`kill-launcher` is quick because on one kernel the successor can see that it is dead; `pause-launcher` shows the usual cost.

| Fault | Injected | As a second | Median stall, s | Longest, s |
|---|--:|--:|--:|--:|
| kill-worker | 11 | 2 | 0.8 | 0.9 |
| kill-node | 12 | 3 | 0.7 | 0.9 |
| power-loss | 12 | 4 | 9.9 | 10.3 |
| blackout | 9 | 0 | 16.2 | 19.3 |
| old-disk | 10 | 0 | 0.8 | 0.9 |
| empty-disk | 9 | 0 | 0.9 | 1.2 |
| short-pause | 9 | 0 | 1.2 | 1.6 |
| long-pause | 13 | 4 | 9.8 | 10.0 |
| short-partition | 9 | 0 | 2.0 | 3.7 |
| isolate | 11 | 3 | 9.7 | 9.7 |
| deafen | 10 | 0 | 9.7 | 10.1 |
| mute | 8 | 0 | 9.5 | 10.0 |
| split-pair | 9 | 0 | 8.9 | 9.1 |
| split-pair-one-way | 10 | 0 | 8.7 | 8.9 |
| split-from-launcher | 8 | 0 | 9.9 | 10.8 |
| split-from-launcher-one-way | 9 | 0 | 10.1 | 10.7 |
| drop-connections | 11 | 2 | 0.2 | 0.5 |
| full-disk | 7 | 0 | 0.5 | 0.9 |
| slow-disk | 9 | 0 | 0.3 | 0.6 |
| corrupt-one-copy | 9 | 0 | 0.8 | 1.0 |
| corrupt-every-copy | 9 | 0 |  |  |
| clock-jump | 8 | 0 | 0.2 | 0.9 |
| kill-launcher | 13 | 5 | 0.4 | 0.6 |
| lose-record | 9 | 0 | 10.3 | 10.9 |
| pause-launcher | 9 | 0 | 16.3 | 16.5 |
| short-pause-launcher | 8 | 0 | 1.6 | 2.0 |
| drain | 9 | 0 | 0.6 | 2.1 |

## The check repeated, after loans, huge pages and automatic placement

At commit 3d48032, by someone who wrote none of the code, at a load average of up to 72. All with seed 1. The campaign always says
`--placement spread`, whereas the default is `auto`, so it was also run from a copy with that one word changed.

| Build | Placement | Faults | Checkpoints traced | Failed trials |
|---|---|--:|--:|---|
| 3d48032 | spread | 252 | 278 | 0 of 56 |
| 3d48032 | auto | 233 | 273 | 3 of 56: bug 6 in one; two were spoilt from outside |
| With bug 6 mended | spread | 256 | 270 | 0 of 56 |
| With bug 6 mended | auto | 235 | 279 | 0 of 56 |

In the two that were spoilt, paused launchers woke with `SIGHUP` at the same instant, when the shell that had started the campaign ended.

**Bug 6: a split between two idle nodes failed every checkpoint, and was never noticed.** Silence was only measured on a route
with something to send. With all threads gathered on one node the others send each other nothing, but their stores still must. On three
nodes every choice of replicas crosses the split, so the job ran on unprotected, with only warnings, until trial 43 gave up after 90 s.
Now each node pings its replica's node at every cut. Pinging all pairs was rejected unmeasured, since it needs a connection for each.

| Longest stall, s, in the three clean runs | |
|---|--:|
| A killed worker, daemon or launcher | 1.0 |
| A node that is paused, cut off or without power | 11.1 |
| A paused launcher | 16.6 |
| A blackout | 19.5 |
| A frozen disk | 10.6 |

The last is new. In trial 43, which freezes a disk for about 10 s during a checkpoint, the threads stood still throughout in both runs
after the fix, which ran side by side, and in neither before it. Three more runs of that trial with the fix gave 0.1, 0.1, 0.1 s. The likely cause is
that a page which is about to change is first written to the store, but that was read in the code and not traced.

`scripts/campaign-protocol` at 3d48032 found no violation in 100,000 seeds or in any scenario. In the recovery model 1 of 100,000 met the
documented exception.

**The campaign hardly tests loans:** in 100 rounds the ledger made 16 calls on loan and 7,541 at the origin. So a guest was written
for the occasion, and not kept. Five threads write chains of random records in small pieces, to four files and standard output, read
an input, and exit without closing. It gave the right answer in 32 of 32 jobs, through 110 killed workers, 30 killed launchers, 30 pauses
and 20 drains. The 24 that were counted each served over 200,000 calls on loan, and ten were seen to have huge pages. A job whose
borrower was frozen did not end, and finished rightly once that was killed.

One claim was false. A store by another process through a shared mapping need not change the file's times, and a reader got the old
byte 1.5 s later. That is now documented. [promises.md](../../docs/promises.md) lists what else no kept test covers.

## A pause was blamed for the rollback before it

The bounded share failed once, on a very busy host, with "short-pause-launcher rolled the job back" (trial 1, seed 669354218).
**The checker was wrong.** In seconds of that record:

| | |
|--:|---|
| 3.0 to 3.6 | Epoch 0 writes lines 0 to 2, all after its only checkpoint |
| 3.7 | `kill-launcher` |
| 4.3 | Epoch 2 runs, from that checkpoint. At 5.4 the ledger is starting its pulse threads again, so the rollback has happened |
| 6.8 to 7.7 | `short-pause-launcher` |
| 8.0 | Line 0 again: the first line of epoch 2 |
| 8.1 to 9.6 | Two checkpoints are confirmed and the job ends, all in epoch 2. Its four workers were each seen to run before and after the pause |

The checker blamed a repeated line on whichever fault was the last before it was printed. Now (`check/rollback.rs`):

- A slight fault is blamed for any new epoch before the next fault, unless it is a drain or a node joined. This is new: it needs no
  repeated line, so it also covers the assemblers.
- It is still blamed for every repeated line, but one: the first line since the recovery from an earlier, graver fault, and that
  only if the epoch stays the same from the slight fault until the next.

Epochs alone were rejected: a drain raises the epoch anyway, and a runtime that lost work within an epoch would pass.

The record now passes. A launcher with a seeded bug, which gives up a node whenever it has itself overslept by 0.4 s, failed 6 of 6
trials of `--kinds kill-launcher,short-pause-launcher`, each on both counts. Unit tests hold the record's shape, and eight
near misses that must fail. The test's seed, timing, limits and workload are as they were.

Two things remain. A drain is never excused, so one that comes before the first line after a recovery can still be blamed wrongly.
And work lost with no new epoch, before that first line, cannot be told from the recovery's own loss.

**Trying the new check found a bug in the runtime.** In the campaign's pid namespace the launcher's process group lies outside and
reads as 0, which `rustix`'s `Pid` cannot hold. The progress line asked for it in every job, and so did `/proc/self/stat`: a debug
build halted with an internal error, in all 7 trials that ended, and in a release build it was undefined behaviour. Both now read it as the
guest's `getpgrp` already did, and `cli/pid_namespace.rs` guards that. Afterwards the same 8 trials passed, with 30 slight faults among 42.

## The check repeated, after the tree, custody and direct calls

By someone who wrote none of the code under test, at load averages of up to 109. The three fixes below are that person's own, and
nobody else has reviewed them. No run gave a wrong answer. No test's limits, timing, workload or seed were changed.

| Build | Seed | Trials | Faults | Checkpoints traced | Failed trials |
|---|--:|---|--:|--:|---|
| 735555e | 41 | The default 56 | 247 | 272 | 2: bug 7. Both pass with it mended |
| 9a79dc3 | 44 | 42, deep, gathered or restless | 199 | 284 | none |
| 703b855 | 45 | The default 56 | 240 | 272 | 2: bugs 8 and 9 |
| 703b855 | 46 | 6 of `calling-ledger`, paused or cut off | 23 | 31 | none |
| 71cc2e2 | 45 | The default 56 | 242 | 275 | none |
| 71cc2e2 | 47 | 16, gathered, with splits between nodes | 32 | 53 | none |
| 71cc2e2 | 48 | The default 56 | 251 | 278 | none |

**Bug 7: a split between the launcher and an idle node low in the tree was never noticed.** Its heartbeats came through its parent.
One job ran on untroubled, and in the other no checkpoint committed for 37 s. It is tempting to call the test wrong, since both went on.
But a split that lies hidden makes a double failure of the next loss. The launcher now tests its way to one such node in each second.

**Bug 8: nor was a split between two idle nodes, unless one kept the other's copy.** Bug 6 again, on five nodes. Each node now also pings
one more peer at every cut. With N nodes these two take up to N seconds and N checkpoints to come round. Testing all at once was rejected
unmeasured, as before.

**Bug 9: a split between a node and its parent stalled the job for 21.6 s, against a limit of 20.** The node was overdue before its
complaint about its parent had arrived. So it was blamed alone, and the next epoch had both again and failed too. That is read from the
record and the code; it is a race, and was seen once. The launcher now calls an overdue node that is not its child, and listens for up to 2 s.
That trial then stalled for 11.1 s. No test forces the race.

| Longest stall, s, in the three runs at 71cc2e2 | |
|---|--:|
| A killed worker, daemon or launcher; an old or empty disk | 1.6 |
| A node that is paused, cut off, split from another or without power | 11.6 |
| A node that is split from the launcher | 14.4 |
| A paused launcher | 16.7 |
| A blackout | 23.5 |
| A frozen disk | 10.3 |

`scripts/campaign-memory` found nothing in 120,000 litmus trials and 15 runs of the memory tester at 703b855, nor in 30,000 and 10 at 71cc2e2.
At 735555e the simulator and the recovery model found nothing in 100,000 seeds each, from 7,000,000, nor did the large scenarios.
At 5e6df5c all 59 seeded bugs were caught; `forwarded-sender-forgotten` only by the protocol's own assertion.

### Tests that had been changed

Each was run against a build with a bug put in, or with its claim checked afresh.

| Test | Verdict | It fails when |
|---|---|---|
| `lost_copies_are_made_again_before_the_next_loss` | Stricter: every segment needs two copies | Nothing is copied again |
| `a_pipe_that_would_miss_its_start_is_refused` | As strict. It allows one line that is printed but not yet logged, and now demands equality at the end | The refusal is removed |
| `piped_input_is_not_taken_to_be_the_same` | As strict, but its old case, a stop with no checkpoint, was left untested. That has a test again | The refusal is removed |
| `cli/placement.rs` and `phases.c` | As strict: the stays are as long by the clock, in fewer looks | The job is never spread, or never gathered |
| `input_that_waits_for_the_link_is_compressed` | As strict: 9 to 11 MB are saved at either speed of link. Every word is still checked | Nothing is compressed, or one bit is flipped |
| The restless litmus test | Stricter | Threads are never spread; or native consistency is held to the sequential model |
| wtdbg2 | Sound: 120 more native runs gave the same two layouts, 116 and 4 times | Not tried |
| Two limits of placement, raised to 31.1 s | **Too weak.** The model takes 30.88 and 30.06 s, so one had no need to move. They are now 31.0 and 30.2 | Not tried |
| `check/rollback.rs` | As strict, but for the one line that it excuses; stricter about epochs | Only read |

The old case of the third showed something that no document said: after a stop with no checkpoint, the files that the job wrote are not undone,
so a program that appends has both runs' lines. It is now documented, and not changed.

### Three gaps

The runtime was right in all three. In the second, the test that was there did not notice the seeded bug.

| Gap | New test | With a bug put in |
|---|---|---|
| A lease ends during a direct call | `every_deadline_stops_a_guest_that_keeps_calling`, and `calling-ledger` | The kick is dropped: both fail |
| A page is evicted or gathered into a heap that was opened ahead | `heap_edge`, in little memory and restless | The span is not shut: 4 of 4 runs and 7 of 8 fail. `heap_growth` passes |
| A checkpoint begins while `munmap`'s pages are being destroyed | `unmap_and_reuse`, over a slow link | The cut does not wait: 4 of 4 fail, and none of 4 without the slow link |

The last guest also gave the right answer in 16 of 16 jobs, through 127 recoveries from killed workers.
