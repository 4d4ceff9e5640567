# The promise check

[The check](../tools/promises/README.md) runs jobs while their nodes fail, and holds what their clients saw against a frozen list of promises.
At 13fc655, 89 of its 840 trials broke one. It was repeated as the fixes came in, by someone who wrote none of them, with a load of 1 to 5 for each core.

```sh
scripts/campaign-promises --seed NEW --jobs 4 --minutes 20
```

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

\* The checker as it was at 13fc655. † Chosen workloads, mostly the new ones. ‡ Run by the author of some of the fixes. § Short trials only, most with a fault at the end. ¶ Under Slurm only.

- **A.** `halt`: a restore took an old write error for its own. That was a regression, [since fixed](bug-old-write-error-fails-the-restore.md).
- **B.** `runs-again-soon`: 10.4 s after the launcher was killed, over ssh, with a load of 2.1. That is `resume-over-ssh-waits-out-a-dead-lease`, which was still open then.
- **C.** The harness gave the second job an output file of root's. It no longer does.
- **D.** `no-hang`: Ctrl-C did nothing, since the check had been started in a script's background, with SIGINT ignored. 13fc655 does the same. The harness now resets it, and that plan passes.
- **J.** `output-file`: the launcher was killed after the job had finished, and the operator's `resume >out` emptied the output. `resume` rightly gave 125, but the judge took any
  125 that said "finished" or "has ended" for the program's own status. That hid a lost status, and the loss of any file that only the guest checks.
  It now breaks `finishes`. The judge also skipped the output of a job that ended just before its launcher was to be killed. The runs at b3363f6, 4681660 and cc3de79 pass with that judge too.
- **L.** `one-launcher`: a takeover killed the paused launcher, which was to halt when it woke. The job had only made a file with `O_APPEND` since its checkpoint, and its answer was right.
  The plan of trial 54 broke it again in 8 of 8 runs at 91acb7f, and in none of 8 at b3363f6. That is a regression, from 8f3eda1: `takeover-kills-launcher-over-a-new-file`.
- **N.** `finishes`, with a load of 5.7: the harness paused everything for 13 s but a standby, which rightly took over. The old launcher then rightly halted. The standby is now dismissed first.
  A second reader agrees: a standby must take over from a launcher that is silent for so long, and `standby-pause` still checks that. No limit has changed.
- **O.** `finishes`, with a load of 1.4: the host's C library was upgraded under the running jobs, which rightly halted and named it.
- **P.** `slight-faults`, with a load of 1.3: a reset of a node's connections took its `srun` too, and so the node. That is `dropped-srun-connection-loses-the-node`.
- **Q.** `slurm`, every time, with loads of 1.2 to 4.9: the node that ran the script was lost, and Slurm left the job idle. That is `lost-first-node-leaves-slurm-job-idle`.
  The first five showed as errors of the harness, which did not expect it. Where it also struck an array's other task, it broke `no-hang` and `no-strays` too.
- **R.** `finishes`, with a load of 1.7: P struck the launcher's host, where every `srun` runs. All four nodes were lost, and the job halted. Submitted again, it gave the right answer.
  That is `reset-on-first-node-halts-slurm-job`, which is open. 455349f does the same.
- **S.** `finishes` and `output-file`, with a load of 1.2: J again, after a loss of power. `status` showed the finished job as halted, and `resume >out` emptied its output and gave 125.
  The status is honest, but the output is lost. That is `resume-empties-a-finished-jobs-output`, [since fixed](bug-resume-empties-a-finished-jobs-output.md). 455349f does the same.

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

- **E.** `adopted-output-is-counted-from-the-adoption`, since fixed.
- **F.** A commit moved a file's `ctime`. That was a regression, [since fixed](bug-commit-changes-a-files-ctime.md).
- **G.** With the undo log lost, a restore left the end of the job's own journal in the working directory, as if others had appended it. That was a regression, fixed by aa9b577.
- **H, [since fixed](bug-lost-log-loses-what-job-first-changed.md).** An adopted program moves or deletes, after a checkpoint, what it had made before the adoption, and then the undo log is lost. The documents admit that this is not undone.
  `resume` lists the new name, and the campaign's operator removes it as the job's own. Then the job halts over a missing file, or goes on and the program fails.
  The message [now says what was only moved](bug-lost-log-invites-deleting-moved-data.md). Trial 46 then still ended in a halt, which was `lost-log-loses-what-job-first-changed`.
- **I, still open.** `RunsAgainSoon` is missed by a guest that has yet to make its first step. Python takes about 70 s to start with `--split-at-random` and `--migrate-every 20ms`:
  71 s at 13fc655 and 67 s at c132023, with a load of 1.3.
  In three pairs of runs side by side, with a load of 1.3, the workload's imports took 114, 157 and 176 s at 455349f, and 140, 200 and 202 s at 3577603. Nobody has looked for the cause of that difference.
- **K.** A node was paused just as a recovery began, and threads stood still for 68 s: `pause-during-recovery-stalls-a-minute`. Until then the campaign set no limit after two faults.
- **M.** A wrong answer: a directory's listing differed after a rollback. A restore keeps any FIFO, or symbolic link with the right target, that it finds at a name.
  So two that the job has made hard links of each other since its checkpoint stay one file. A small program shows that at cc3de79 and at b3363f6.
  Three repeats of the trial missed the moment. It has [since been fixed](bug-rollback-keeps-a-later-link-of-a-fifo.md).

## Three fixes that were checked beside it

Each held for its own case, and missed a neighbouring one.

| Fix | What it missed |
|---|---|
| bdfc93d, of a short release to a log | `others-bytes-pass-for-a-release-in-place` |
| af8ff67, of the warning of lines set aside | `set-aside-warning-leaves-an-appended-log` and `second-rollback-cuts-set-aside-warning` |
| 4d37f89, of a MUNGE that Slurm does not use | `included-slurm-settings-are-missed` |

## Tests that no longer excuse a failure

- The fault campaign limits every stall, and traces a checkpoint to the epoch in which it was asked for. That found K. `resume --from-copies` always takes just over 10 s,
  since it cannot know that the old launcher is dead, so it has the limit of a silent cut-off.
- Three tests of an old directory give the witnesses 5 s again, where they had come to accept any one report within 5 s of another. Only a slow sync of the test's own makes that longer.
  They fail if one report is 6 s late, and pass on a disk that stands still for 3.5 s in every 5.
  A second reader found them as strict as at 13fc655 on a healthy disk: the wait no longer depends on what the launcher does, and the checks after it are the same.
- The recovery model fails on every broken promise. Of the million seeds from 7000000, four do: 7123360, 7226084, 7495874 and 7834385. Each has the combination of
  `from-copies-trusts-a-rolled-back-disk`. In 7495874 the old launcher, which was not stopped, deletes the checkpoint of the rebuilt record.
- The instruction fuzzer holds all seeds to its limit on joins, which is one for four misses. Four of eight new ranges of 12,000 exceed it, with at most 0.27, and none gave a wrong result.
  Most joins are of string moves. That costs only speed, and is not fixed, so a long run may end in "too many are joined in all".

## What it has gained, and still lacks

It now has two jobs in one directory, a file system that reports errors only at `close`, a heap that fills its nodes over a shaped link, 1,024 threads, a jump of the clock,
a search of the log for the program's data, and a real Slurm with requeues, pre-emption and job arrays. Nothing holds the directory to 300,000 faults a second,
and the refusal of a processor's missing feature is tested only with made-up processors. For the other promises that it cannot see, the tests that
[the list](../tools/promises/list.md) names were run at 455349f, and passed: `no-spinning`, `sharded`, `code-as-linked`, `upgrade`, `cpu-features`, `wire` and `no-data-in-logs`.

CI runs three short trials, with `scripts/test-promises`. They held in 36 runs of 36, with loads of 2.5 to 9 for each core, in 22 s, or in up to 40 s on four cores.
All three fail if `checkpoint` only says that it has succeeded.

On that file system, which is FUSE, a checkpoint fails with "Stale file handle" now and then while the program deletes files. The next one succeeds.
After a standing daemon is killed, threads mostly run again in 7.4 to 8.0 s at 1bc97e5, where they took 0.8 s at 25dc5f2. That leaves 2 of the 10 s that are promised.

## At df50ec6

Seed 582917 had 47 trials and 254 faults, no wrong answer, and one break. In trial 14 (`loans`, three local nodes) a store held 176 MB for 25.5 MB of memory,
where `disk-bounded` allows 170. It grew during two `chaos` faults, and had 59 MB 1.6 s later. [The stores of lost nodes were never swept](bug-lost-nodes-stores-are-never-swept.md), which has since been fixed.

Of 2,100 random trees of FIFOs, sockets and links, 108 came back wrong at b3363f6 and 5 here: `rollback-parts-older-links-of-a-fifo`.
The last fix also brought `rollback-gives-a-served-fifo-to-another-name`.

## At 3577603

The checker of 13fc655 ran for 20 minutes with seed 893949702, with loads of 0.6 to 2.0. It used all 100 kinds of fault, and no promise was broken. Today's judge, which is stricter, passes the same histories.
Of its 135 jobs, 130 finished. The other five were made to lose both copies of their checkpoint.

| Promise | Exercised | Promise | Exercised | Promise | Exercised |
|---|--:|---|--:|---|--:|
| `order` | 24,926 | `order-one-node` | 7,495 | `no-lost-store` | 2,820,728 |
| `locks` | 24,926 | `migrate-once` | 3,261 | `never-stale` | 65 |
| `old-threads-stop` | 7 | `little-memory` | 13 | `as-linux` | 130 |
| `clock` | 24,926 | `together` | 681 | `two-machines` | 60 |
| `confirmed-kept` | 619 | `right-answer` | 811 | `no-hang` | 541 |
| `finishes` | 541 | `halt` | 38 | `runs-again-soon` | 137 |
| `slight-faults` | 28 | `old-disk` | 11 | `damage` | 16 |
| `scrubbing` | 6 | `full-disk` | 14 | `stalled-disk` | 17 |
| `old-directory` | 6 | `from-copies` | 4 | `one-launcher` | 39 |
| `standby` | 78 | `drain-join` | 20 | `no-panic` | 681 |
| `disk-bounded` | 437 | `no-strays` | 130 | `stop` | 40 |
| `same-command` | 59 | `changed-input` | 6 | `remove` | 6 |
| `files` | 695 | `identity` | 439 | `output-file` | 564 |
| `output-pipe` | 247 | `piped-input` | 30 | `signals` | 6 |
| `sockets` | 110 | `forked-child` | 43 | `exec-child` | 49 |
| `adopt` | 51 | `strangers` | 3 | `private` | 552 |
| `key-unseen` | 86 | `no-root` | 43 |  |  |

It did not exercise `one-owner`, `no-spinning`, `sharded`, `code-as-linked`, `upgrade`, `cpu-features`, `slurm`, `written-behind`, `lost-undo`, `wire`, `no-data-in-logs`.

### Tests that had been changed

Someone who wrote none of the changes read them, and ran each case. All are at least as strict as before, but for one small gap.

| Test | Changed by | Verdict |
|---|---|---|
| `unreadable-output-halts-the-job` | 9bad547 | Stricter: it only gains a check. It fails at 455349f |
| `unfollowed-child-strands-held-output` | 9bad547 | Stricter: it compares every byte, where it looked at the last line. It still demands status 125 |
| `job-that-fits-halts-for-small-mirrors` | 9bad547 | Stricter: it only gains two checks |
| `adopt-cuts-copy-short` | 9bad547 | Stricter: it fails at 455349f, and now also if the call for the rest asks for too much. Its copy no longer ended at the end of the file; it now tries both |
| `overwritten-program-changes-in-mid-run` | 4712b1a | As strict again as before 3bde747 let it end at a halt: it fails, with the library, if code that has been read is not kept |
| `split-page-stops-following-its-file` | 4712b1a | Stricter: the first run is the same, and the second fails without the new guard. It does not try a split ahead of a striding thread |
| The seeded bug `dropped-copy-supplied` | 53f043e | The same bug: only the test for a dropped copy goes, and the other is always false in the models. The model checker and the simulator both catch it |

d66acd1 adds a case, and changes none.

## The long campaigns, at 3577603

All ran on one host with 32 cores, beside other work.

| Campaign | Result |
|---|---|
| `scripts/campaign-protocol 100000 9100000` | No violation. The four older seeds of the recovery model that fail are still [a known issue](#tests-that-no-longer-excuse-a-failure) |
| `scripts/seeded-bugs` (at b80cbc8) | All 85 were caught |
| `scripts/campaign-endurance`, four nodes of one core, a fault every 75 s | The native answer after 20.7 minutes and 16 faults, and nothing grew |
| `scripts/campaign-miniature` | The native answer. The heap reached 93%, and the pause was 180 ms. Its one checkpoint held 2.4 GB, of the nodes' 5.6 |
