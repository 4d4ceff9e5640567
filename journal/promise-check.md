# The promise check

[The check](../tools/promises/README.md) runs jobs while their nodes fail, and holds what their clients saw against a frozen list of promises.
At 13fc655, 89 of its 840 trials broke one. It was repeated as the fixes came in, by someone who wrote none of them, with a load of 1 to 5 for each core.
The *saved* check is the checker as it was at 13fc655. The *present* one adds a real Slurm, two jobs in one directory, a stand-in for NFS, full nodes and 1,024 threads.

```sh
scripts/campaign-promises --seed NEW --jobs 3 --minutes 20
```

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
| A | `halt` | A regression: [`old-write-error-fails-the-restore`](bug-old-write-error-fails-the-restore.md) |
| B | `runs-again-soon` | `resume-over-ssh-waits-out-a-dead-lease` |
| C, D | | The harness gave a job an output file of root's, and left SIGINT ignored |
| J | `output-file` | As S. The judge then took such a 125 for the program's own status, and no longer does |
| L | `one-launcher` | A regression: `takeover-kills-launcher-over-a-new-file` |
| N | `finishes` | The harness paused everything but a standby, which rightly took over. It now dismisses that first, and a second reader agreed |
| O | `finishes` | The host's C library was upgraded under the jobs, which rightly halted |
| P | `slight-faults` | `dropped-srun-connection-loses-the-node`, **which is open**. Work is lost, but the answer is right |
| Q | `slurm` | `lost-first-node-leaves-slurm-job-idle` |
| R | `finishes` | `reset-on-first-node-halts-slurm-job` |
| S | `output-file` | [`resume-empties-a-finished-jobs-output`](bug-resume-empties-a-finished-jobs-output.md), fixed after ef1ef7d but for a corner that is a known issue |
| T | `disk-bounded` | A store held 176 MB where 170 are allowed: [`lost-nodes-stores-are-never-swept`](bug-lost-nodes-stores-are-never-swept.md) |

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
| F | A regression: [`commit-changes-a-files-ctime`](bug-commit-changes-a-files-ctime.md) |
| G | A regression, fixed by aa9b577: with the undo log lost, a restore took the end of the job's own journal for another's |
| H | [`lost-log-loses-what-job-first-changed`](bug-lost-log-loses-what-job-first-changed.md) and [`lost-log-invites-deleting-moved-data`](bug-lost-log-invites-deleting-moved-data.md) |
| I | `python-starts-slowly-under-random-splits`, **which is open**. Its imports took a fifth longer at 3577603 than at 455349f, and nobody knows why |
| K | `pause-during-recovery-stalls-a-minute` |
| M | A wrong answer: [`rollback-keeps-a-later-link-of-a-fifo`](bug-rollback-keeps-a-later-link-of-a-fifo.md) |

Each case in these two tables has been fixed, unless it is said to be open. [Changes to the tests were checked too](review-tests.md).

Two things broke no promise, but came near. On the stand-in for NFS, a checkpoint now and then fails with "Stale file handle" while the program deletes files; the next one succeeds.
After a standing daemon is killed, threads mostly run again in 7.4 to 8.0 s (at 1bc97e5), which leaves 2 of the 10 s that are promised.

## The long campaigns, at 3577603

All ran on one host with 32 cores, beside other work.

| Campaign | Result |
|---|---|
| `scripts/campaign-protocol 100000 9100000` | No violation. The four older seeds of the recovery model that fail are still [a known issue](review-tests.md#tests-that-no-longer-excuse-a-failure) |
| `scripts/seeded-bugs` (at b80cbc8) | All 85 were caught |
| `scripts/campaign-endurance`, four nodes of one core, a fault every 75 s | The native answer after 20.7 minutes and 16 faults, and nothing grew |
| `scripts/campaign-miniature` | The native answer. The heap reached 93%, and the pause was 180 ms. Its one checkpoint held 2.4 GB, of the nodes' 5.6 |
