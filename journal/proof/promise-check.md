# The promise check

[The check](../../tools/promises/README.md) runs jobs while their nodes fail, and holds what their clients saw against a frozen list of promises.
At 13fc655, 89 of its 840 trials broke one. It was repeated as the fixes came in, by someone who wrote none of them, with a load of 1 to 5 for each core.
The *saved* check is the checker as it was at 13fc655. The *present* one adds a real Slurm, two jobs in one directory, a stand-in for NFS, full nodes and 1,024 threads.

```sh
scripts/campaign-promises --seed NEW --jobs 3 --minutes 20
```

A run on many cores was at 95eaa8e9, by someone who wrote none of the code: the present check, once, on the new seed 954948, for six minutes with eight trials at once on 24 cores.
None of its 59 trials broke a promise, and every job finished. They had 300 faults, of 113 of the 117 kinds, and 359 confirmed checkpoints.
It did not exercise `one-owner`, `no-spinning`, `sharded`, `code-as-linked`, `upgrade`, `cpu-features` or `wire`.

## With lines lent by default, and threads that go to a lock in person

A model that wrote none of the product ran these on three cores, with up to nine trials at once, often beside a build or the gate.
Lines are lent by default in the last two commits, and threads go in person in the last.

| Commit | Run | Seed | Trials | Faults | Trials that broke a promise |
|---|---|--:|--:|--:|---|
| a4640b46 | All workloads | 536217 | 20 | 64 | None |
| a4640b46 | `--forced` | 931035 | 6 | 14 | None |
| a4640b46 | `--unattended` | 730443 | 33 | 88 | None |
| 0e0b8d93 | All workloads | 121427 | 5 | 33 | None |
| 0e0b8d93 | `--forced` | 904534 | 4 | 14 | None |
| 0e0b8d93 | `--unattended` | 174793 | 10 | 16 | 1: `no-hang` (6) |
| 420e2316 | All workloads | 191705 | 26 | 110 | None |
| 420e2316 | `--forced` | 501610 | 11 | 33 | None |
| 420e2316 | `--unattended` | 692973 | 100 | 202 | 2: `finishes` and `halt` (95, 98) |

No trial gave a wrong answer. **The check was not repeated after 2912821c and 99eb8075**, which change how threads go in person.
The first mends a hang of a child that is forked during a stay. The gate found that, and these trials did not.

**Trial 6 made no step for over 100 s.** It had 1,024 threads under `--split-at-random --visits random --checkpoint-every 200ms`. Checkpoints kept committing, and the next step came, and was right, while its stacks were being taken.
So it crawled, and was not deadlocked. The cause is unknown, and it is not mended. Our comparison with bdc411c0 showed nothing, since the cores were too busy for either to make a step.

**Trials 95 and 98 halted with "cannot start a thread".** A run of 1,000 nodes had used up the host's 32,768 process ids in those minutes. They were not run again.
They do show that an unattended job halts on such a passing shortage, and does not wait it out.

`scripts/campaign-memory --trials 4000 --seconds 12 --jobs 1`, with seed 1799455608 at 420e2316, passed 22 of its 23 runs. The memory tester with `--migrate-every 5ms --checkpoint-every 100ms` failed with that same message, in those minutes.

At that commit 53 runs of `sections`, `scatter`, `buckets`, `idioms`, `bins` and the like, with spread threads and nothing else forced, gave right answers. Nearly all lost a worker once or twice.
In the text that `sections` wrote, each thread's lines were in order, with none repeated or skipped.

| Changed test | Verdict |
|---|---|
| Eight limits on time, moved out of the gate | Looser. [Seven are back, and one stays looser](a-steady-gate.md#what-still-keeps-time) |
| `silent-head-stalls-the-start-of-workers` | As strict. While open it ran only in a campaign, and a campaign still demands 20 s, which held in three runs. The gate now allows 40, where the bug takes 56 |
| The check spares a deputy when it kills that node's daemon | The judge is unchanged. The fault is narrower, as the documents are: a launcher that is only killed is not replaced |
| The hour of `campaign-night` | By reading, it keeps its faults, its 80% and its native answer. The pace without faults is now scaled up from two short runs, whose answers are no longer compared |
| A visitor that takes its lock home, deleted | Its mechanism went too |

## With lent lines and batched visits

The check's small guests seldom earn a visit or a lent line. So some trials now force them, `--forced` runs only those, and the guest `pool` sweeps a pool's locks.
A model that wrote none of the product ran these on three cores, with four to seven trials at once and often a build beside them.

| Commit | Run | Seed | Trials | Faults | Trials that broke a promise |
|---|---|--:|--:|--:|---|
| 1d209879 | All workloads | 607283 | 26 | 123 | None. One more never began, since the check gave an option that does not exist |
| 1d209879 | `--forced` | 62261 | 24 | 80 | None |
| 1d209879 | `pool` | 458740 | 6 | 31 | None |
| 1d209879 | `--unattended` | 146688 | 9 | 15 | None |
| a8d574a3 | All workloads | 550717 | 18 | 84 | 1: `disk-bounded` |
| a8d574a3 | `--forced`, six workloads | 680049 | 8 | 34 | None |
| a8d574a3 | Programs that fail | 362775 | 17 | 47 | 2: `disk-bounded`, where the recorder missed the message below |
| a8d574a3 | `--unattended` | 406891 | 6 | 13 | None |
| 472d43b0 | All workloads | 651105 | 12 | 61 | None |
| 472d43b0 | `--forced` | 762873 | 4 | 21 | None |
| 472d43b0 | `--unattended` | 782075 | 8 | 15 | 1: `right-answer` (3). The check itself killed the launcher that had taken over; mended by d4e0e413 |
| 472d43b0 | Fault campaign | 7789 | 10 | 49 | None |
| bafc5c4a | All workloads | 712156 | 34 | 165 | None |
| bafc5c4a | `--forced` | 238635 | 17 | 77 | None |
| bafc5c4a | `--unattended` | 789805 | 9 | 16 | None. Four more at this commit were cut short, to take a newer build |
| bafc5c4a | Two takeovers in a row | 367805 | 1 | 3 | None |
| 08ec7e64 | All workloads | 894953 | 24 | 110 | None |
| 08ec7e64 | `--unattended` | 63472 | 4 | 6 | None. Trial 3 ended before its last comparison, by an error of the check's; mended by 1a21132b |

**`disk-bounded` is not kept as it is worded.** The list says that stores are emptied when the program ends, but one that fails now keeps its checkpoint, so that `resume` can try again.
That is wanted, so the list names it as an exception. The recorder runs `remove` only after that message and a status other than 0, and still demands empty stores.

**A node that was paused during a recovery stalled it for 56 s**, where 20 are promised. To find the worst moment, a preloaded library stopped a daemon at its first, second or later connection or disk call after the kill.
That showed another bug, of 27 s: each step of the opening waited for that node afresh. With silence remembered (68a8704c), the fault campaign's trial took 18.1, 18.5 and 22.4 s.
With a shorter wait for the greeting too (3f8c67b7), it took 6 to 13 s in nine runs, and 57 s in one. A wrong guess was the 30 s that a new worker has for its first heartbeat; stopping it as it made each thread cost at most 13 s.
The cause is `silent-head-stalls-the-start-of-workers`, since fixed. It needs a tree of several levels, and 659e4096 has it too.

At 7a01e87e, 36 runs of `scatter`, `buckets`, `idioms`, `shuffle`, `bins` and the like, with spread threads and nothing else forced, gave right answers; nearly all lost a worker once or twice.
`scripts/campaign-memory` had no failure with `--seconds 12` at 1d209879, or with `--trials 4000` at a8d574a3. On such starved cores, few of its trials race.
At bafc5c4a it had none with `--trials 8000 --seconds 20`, and 29 runs of workloads with killed workers and 30 stops with piped input were right.

## On the way to 0.2.0

These ran on three cores, with three or four trials at once, while the code was changing.

| Commit | Run | Seed | Trials | Faults | Trials that broke a promise |
|---|---|--:|--:|--:|---|
| bad8742a | Present check | 581255464 | 29 | 136 | None |
| bad8742a | Failed disks and new readers | 296429748 | 5 | 21 | 4: U (0, 1, 4) and X (3) |
| 8a5405ce | Saved check | 300507736 | 26 | 112 | 4: V (6) and Y (7, 14, 24) |
| 8a5405ce | New readers and `from-copies` | 796239179 | 15 | 56 | 1: X (25) |
| 6a7c582a | Present check, with the four new faults from here on | 149563413 | 38 | 179 | None |
| 6a7c582a | Saved check, `from-copies` only | 603974284 | 7 | 9 | 5, all by the narrowed promise |
| 4705093d | Present check | 957899810 | 30 | 130 | 1: Z (7) |
| 4705093d | Failed disks | 131646163 | 4 | 9 | 1: W (1) |
| 49a9cb7a | Present check | 920099701 | 31 | 125 | None |
| d384b9c8 | Present check, nine workloads and no Slurm | 146462323 | 15 | 60 | None |

No trial gave a wrong answer or lost a confirmed checkpoint, save those that destroy both copies on purpose.

| | Promise | Cause | At 659e4096 |
|---|---|---|---|
| U | `runs-again-soon` | After the lease, a recovery waited 5 s for a stuck store that was already left out: 12.5 to 13.2 s in all. Fixed by 963f3381, after which the same fault kept the limit | The job halts |
| V | `runs-again-soon` | Once a store had been left out, the next launcher waited 10 s, even if the store was back. Fixed by f7f96a26 for a store that is back. By that fix's design, it still waits while one is out | It keeps the limit |
| W | `finishes` | Before the first checkpoint the stores are not inspected, so a stuck one is not left out. With three nodes, the loss of another then halts the job after 90 s. Fixed; the case is `stuck-disk-is-unseen-until-a-checkpoint` | No store is ever left out |
| X | | Two mistakes in the new faults. The operator gave `resume` a new reader without `--output-received 0`, and the judge looked for `--trust-copy` only in the last command | |
| Y | | The saved check was started in a script's background, which ignores SIGINT. With SIGINT restored, the three plans passed | |
| Z | | Of two `resume`s, the winner rightly halted for a child before it was seen to run, and the operator followed the loser | |

### The two narrowed promises

`--from-copies` now needs every store or `--trust-copy`, where `list.md` says more than half. The saved check never gives that option, so it fails every salvage that lacks a store.
A job also halts without its undo log, which the saved check gets past with `--keep-new-files`. The present judge now fails a job that goes on without either word.

### What the documents promise beyond the list

| Promise | Page | Does the check exercise it? |
|---|---|---|
| A dead or stuck store is left out in about 20 s, its copies are made again, and it is taken back once mended | failures | Yes, by two new faults, on standing nodes. They allow 35 s |
| So is a slow store or a mirror; a stop, `drain` and `resume` go on without it | failures | Only by chance, with a disk that sticks for under 20 s |
| The same command gives a new reader all of a piped output | launching | Yes, by two new faults |
| Without its undo log a job halts, and `--from-copies` needs every store | files-and-failures, failures | Yes, but not that the halt changes no file |
| A stored job opens in every later release | upgrading | No |
| The same command is refused on any difference that the job saw, while `resume` and a requeue go on | launching | Only that an unchanged job goes on |
| Inputs are judged by their bytes at any size | launching | Only `resume` with a changed byte in 1 MiB |
| A stop that makes no checkpoint says how much is lost | launching | No |
| A pipeline cannot hide a stop from Slurm; with `--binary` a stop ends the script, and never gives 0 | launching | No |
| A rollback sets aside what others may have written, and halts past a change that it cannot undo | files-and-failures | No. Blocks are set aside in its trials, but never read |
| A job halts if another process changes a mapped page that it holds; writes land in order across files | children, files-and-failures | No |
| Going back past a signal to an outsider or a write to a device halts; `seekdir` is right or halts | sockets, files-and-failures | No |
| An adopted program gets every signal; a child finds none of the launcher's other descriptors | adopting, children | No |

### Endurance

At bad8742a, `scripts/campaign-endurance` passed with its default of a fault every 300 s. It gave the native answer after 57.7 minutes and 11 faults, of all eight kinds, and no row grew.
The job was the stand-in at depth 720 on 400 kb, with 16 spread threads on four nodes. They shared one core, most of the time with the native run, and had four for the last eight minutes.
The stores held 91, 96 and 91 MB in the three thirds, and none had other bytes. One node's memory rose from 41 to 50 MB, where 53 would have failed.

## At dd36da0

| Run | Seed | Trials | Faults | Trials that broke a promise |
|---|--:|--:|--:|---|
| Saved check | 381095096 | 136 | 659 | None |
| Saved check | 164570280 | 115 | 615 | None |
| Present check, 3 trials under Slurm | 216211 | 34 | 162 | None |
| Present check, 11 trials under Slurm | 802082 | 17 | 71 | 2: P (trials 7 and 13) |
| Fault campaign | 532803 | 24 | 104 | 1: I (trial 9) |

No trial gave a wrong answer, and no break was new. Both causes are open known issues. In P, `dropped-srun-connection-loses-the-node`, the jobs lost 73 and 5 steps.
In I, `python-starts-slowly-under-random-splits`, the first step came 22 s after a fault. The load was at most about 1.5 for each core when it was looked at, which is less than in earlier runs.

These are the sums over the 302 trials of the two checks. The fault campaign keeps no such counts. Each of P's two trials counts three breaks.

| Promise | Checks | Breaks | Promise | Checks | Breaks | Promise | Checks | Breaks |
|---|--:|--:|---|--:|--:|---|--:|--:|
| `order` | 89,047 | 0 | `slight-faults` | 73 | **6** | `slurm` | 24 | 0 |
| `order-one-node` | 33,015 | 0 | `old-disk` | 26 | 0 | `files` | 1,658 | 0 |
| `no-lost-store` | 11,009,644 | 0 | `damage` | 31 | 0 | `identity` | 1,105 | 0 |
| `locks` | 89,047 | 0 | `scrubbing` | 13 | 0 | `output-file` | 1,317 | 0 |
| `migrate-once` | 6,739 | 0 | `full-disk` | 38 | 0 | `output-pipe` | 691 | 0 |
| `never-stale` | 176 | 0 | `stalled-disk` | 45 | 0 | `piped-input` | 78 | 0 |
| `old-threads-stop` | 24 | 0 | `old-directory` | 11 | 0 | `signals` | 14 | 0 |
| `little-memory` | 25 | 0 | `from-copies` | 13 | 0 | `written-behind` | 8 | 0 |
| `as-linux` | 300 | 0 | `one-launcher` | 96 | 0 | `sockets` | 191 | 0 |
| `clock` | 89,047 | 0 | `standby` | 213 | 0 | `forked-child` | 119 | 0 |
| `together` | 1,708 | 0 | `drain-join` | 50 | 0 | `exec-child` | 137 | 0 |
| `two-machines` | 145 | 0 | `no-panic` | 1,708 | 0 | `adopt` | 121 | 0 |
| `confirmed-kept` | 1,580 | 0 | `disk-bounded` | 1,108 | 0 | `strangers` | 12 | 0 |
| `right-answer` | 2,008 | 0 | `no-strays` | 293 | 0 | `private` | 1,359 | 0 |
| `no-hang` | 1,335 | 0 | `stop` | 85 | 0 | `key-unseen` | 285 | 0 |
| `finishes` | 1,335 | 0 | `same-command` | 146 | 0 | `no-data-in-logs` | 23 | 0 |
| `halt` | 77 | 0 | `changed-input` | 12 | 0 | `no-root` | 110 | 0 |
| `runs-again-soon` | 336 | 0 | `remove` | 13 | 0 |  | |  |

These were not exercised: `one-owner`, `no-spinning`, `sharded`, `code-as-linked`, `upgrade`, `cpu-features`, `lost-undo`, `wire`.
The 0 of `order-one-node` shows little: the guest does not race tightly enough, and `threads-on-one-node-have-no-global-order` is still open.

## At ef1ef7d

| Run | Seed | Trials | Faults | Trials that broke a promise |
|---|--:|--:|--:|---|
| Saved check | 609684811 | 98 | 483 | 1: S (trial 75) |
| Saved check | 199334610 | 79 | 381 | None |
| Present check | 152183 | 29 | 134 | 1: P (trial 20) |
| Fault campaign | 591827 | 24 | 110 | None |

No later fix was in these runs. The saved check does not exercise `one-owner`, `no-spinning`, `sharded`, `code-as-linked`, `upgrade`, `cpu-features`, `slurm`, `written-behind`, `lost-undo`, `wire` or `no-data-in-logs`.
`tools/promises/list.md` names what else tests them. Nothing holds the directory to 300,000 faults a second, and a missing feature is tested only with made-up processors.

The documents were compared with the list too. They still promise less than it in three places that have no open case, since a fix chose so:
a takeover may kill a paused launcher (`one-launcher`), a status of 0 may become 125 or 141 (`right-answer`), and a job halts if the program itself finds no room beside a checkpoint (`full-disk`).

## Earlier runs

| Commit | Seed | Trials | Faults | Trials that broke a promise |
|---|--:|--:|--:|---|
| 25dc5f2 | 2701* | 26 | 103 | None |
| 06dcfd3 | 2702† | 9 | 45 | 3: A, B and C |
| 06dcfd3 | 2703* | 11 | 51 | None |
| 2b252ee | 2705 | 35 | 146 | 2: A |
| 3230314 | 2706 | 43 | 183 | 2: A |
| c132023 | 2707* | 14 | 70 | 1: D |
| c132023 | 2708† | 17 | 96 | None |
| 1bc97e5 | 2710 | 46 | 233 | None |
| aa9b577 | 2711 | 9 | 51 | None |
| 0dd4024 | 31051‡ | 54 | 249 | None |
| 8628d0c | 325750* | 72 | 364 | 1: J |
| 8628d0c | 325751 | 74 | 370 | None |
| 909d8d5 | 685780* | 43 | 216 | None |
| 909d8d5 | 685781 | 42 | 206 | None |
| b3363f6 | 291790* | 66 | 346 | None |
| b3363f6 | 183114§ | 87 | 165 | None |
| 4681660 | 112924* | 32 | 148 | None |
| bed2451 | 492792 | 58 | 313 | 1: L |
| 91acb7f | 130023 | 13 | 80 | 1: L |
| cc3de79 | 27067* | 104 | 488 | None |
| df50ec6 | 582917 | 47 | 254 | 1: T |
| 455349f | 479528* | 91 | 467 | 1: N |
| 455349f | 81102¶ | 18 | 73 | 6: O (3), P (2) and Q |
| 455349f | 81103¶ | 17 | 46 | 4: Q |
| eca23af | 805680† | 28 | 139 | None |
| eca23af | 805681¶ | 15 | 44 | 4: Q |
| eca23af | 805682† | 2 | 14 | None |
| 3577603 | 893949702* | 135 | 624 | None |
| 3577603 | 272578† | 21 | 112 | None |
| 3577603 | 272579, 12 trials under Slurm | 18 | 84 | 2: R and S |
| 3577603 | 394021¶ | 8 | 38 | 2: P |

\* The saved check. † Chosen workloads. ‡ Run by the author of some of the fixes. § Short trials only. ¶ Under Slurm only.

| | Promise | Cause |
|---|---|---|
| A | `halt` | A regression: [`old-write-error-fails-the-restore`](../bugs/old-write-error-fails-the-restore.md) |
| B | `runs-again-soon` | `resume-over-ssh-waits-out-a-dead-lease` |
| C, D | | The harness gave a job an output file of root's, and left SIGINT ignored |
| J | `output-file` | As S. The judge then took such a 125 for the program's own status, and no longer does |
| L | `one-launcher` | A regression: `takeover-kills-launcher-over-a-new-file` |
| N | `finishes` | The harness paused everything but a standby, which rightly took over. It now dismisses that first, and a second reader agreed |
| O | `finishes` | The host's C library was upgraded under the jobs, which rightly halted |
| P | `slight-faults` | `dropped-srun-connection-loses-the-node`, **which is open**. Work is lost, but the answer is right |
| Q | `slurm` | `lost-first-node-leaves-slurm-job-idle` |
| R | `finishes` | `reset-on-first-node-halts-slurm-job` |
| S | `output-file` | [`resume-empties-a-finished-jobs-output`](../bugs/resume-empties-a-finished-jobs-output.md), fixed after ef1ef7d but for a corner that is a known issue |
| T | `disk-bounded` | A store held 176 MB where 170 are allowed: [`lost-nodes-stores-are-never-swept`](../bugs/lost-nodes-stores-are-never-swept.md) |

## The fault campaign

| Commit | Seed | Failed |
|---|---|---|
| 25dc5f2 | 9041, trial 46 of 48 | E |
| 06dcfd3 | 2704, 32 trials | 12: E (30), F (8, 10, 24, 26), G (5, 7, 11, 16, 21, 23) and I (9) |
| c132023 | 9041, trial 46 of 48 | H |
| c132023 | 2704, trials 5, 8, 9, 10 and 11 | 3: G (5, 11) and I (9) |
| c132023 | 2709, 16 trials | 4: G (0, 3, 11) and H (14) |
| aa9b577 | 2704, trials 5 and 11 | None |
| 8628d0c | 325752, 16 trials | 1: `restored-store-is-lost-with-power` (9), since fixed |
| b3363f6 | 136836, 32 trials | 1: the same (4) |
| b3363f6 | 889313, 30 trials, of the faults that come in pairs | 1: K (2) |
| b3363f6 | 55021, 24 trials, and 471902, 9 trials, of kills and pauses | None |
| 7e0f022 | 136836, trial 4 | None |
| bed2451 | 28860, 24 trials, 108 faults | None |
| 91acb7f | 18835, 28 trials, 114 faults | None |
| cc3de79 | 177723, 28 trials, 117 faults | None |
| cc3de79 | 468103, 12 trials, 47 faults | 1: M (8) |
| eca23af | 338790, 24 trials, 119 faults | None |
| 3577603 | 350657, 24 trials, 102 faults | 1: I (9) |

| | Cause |
|---|---|
| E | `adopted-output-is-counted-from-the-adoption` |
| F | A regression: [`commit-changes-a-files-ctime`](../bugs/commit-changes-a-files-ctime.md) |
| G | A regression, fixed by aa9b577: with the undo log lost, a restore took the end of the job's own journal for another's |
| H | [`lost-log-loses-what-job-first-changed`](../bugs/lost-log-loses-what-job-first-changed.md) and [`lost-log-invites-deleting-moved-data`](../bugs/lost-log-invites-deleting-moved-data.md) |
| I | `python-starts-slowly-under-random-splits`, **which is open**. Its imports took a fifth longer at 3577603 than at 455349f, and nobody knows why |
| K | `pause-during-recovery-stalls-a-minute` |
| M | A wrong answer: [`rollback-keeps-a-later-link-of-a-fifo`](../bugs/rollback-keeps-a-later-link-of-a-fifo.md) |

Each case in these two tables has been fixed, unless it is said to be open. [Changes to the tests were checked too](../reviews/tests.md).

Two things broke no promise, but came near. On the stand-in for NFS, a checkpoint now and then fails with "Stale file handle" while the program deletes files; the next one succeeds.
After a standing daemon is killed, threads mostly run again in 7.4 to 8.0 s (at 1bc97e5), which leaves 2 of the 10 s that are promised.

## The long campaigns, at dd36da0

All ran on one host with 32 cores, beside other work, but for the miniature. They passed at 3577603 too.

| Campaign | Result |
|---|---|
| `scripts/campaign-protocol 100000 12100000` | No violation. The four older seeds of the recovery model that fail are still [a known issue](../reviews/tests.md#tests-that-no-longer-excuse-a-failure) |
| `scripts/campaign-memory --jobs 2 --trials 50000 --seconds 15` | No failure. That is a twentieth of its usual trials, and a quarter of its time |
| `scripts/seeded-bugs` | All 85 were caught |
| `scripts/campaign-endurance`, four nodes of one core, a fault every 75 s | The native answer after 23.2 minutes and 18 faults, and its check of growth passed. So did a run of 19.3 minutes |
| `scripts/campaign-miniature` | The native answer. The heap reached 93%, and the pause was 128 ms. Its one checkpoint held 2.4 GB of a heap that reached 5.3, so it does not show a checkpoint of the full heap |
| `.ci/run` on a clean clone, at a load of about 35 | It passed |

At ef1ef7d and a load of 60 to 100, `.ci/run` failed three tests. `displaced-threads-starve` showed [a real bug](../bugs/displaced-threads-starve.md), now fixed.
The two `translated::exceptions` ran out of their minute, and take under 5 s on quiet cores.
