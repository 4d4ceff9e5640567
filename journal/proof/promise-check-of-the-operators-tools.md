# The promise check at 9886dfa4

A model that wrote none of the code recorded what clients sent and got back while nodes failed, and held that against all 138 promises.
**27 were broken.** 44 held in the records, 15 held in a single case, and 52 were not exercised.
No recorded trial gave a wrong answer or lost confirmed work. Cases that were written beside them show both.

The tree was that of 9886dfa4, and the binary called itself 0.3.0+da6caf7d6b78. All of it ran on three cores of one busy host, mostly with four to eight trials at once.

## Method

- **The check** is `tools/promises/check`, unchanged, with new seeds. Of its first 145 trials, 82 were on standing nodes, 24 through its stand-in for ssh, 24 with `--nodes` and 15 under a real Slurm.
- **The teller** is a new program, recorder and judge, which share nothing with that. Eight threads serve transfers between locked accounts. Each answer has the balances that were read and fresh randomness, and goes to a file and a pipe.
  The operator makes 14 moves: `drain`, `join`, `remove`, stops, kills, pauses and warnings, alone or two at once. A drained machine is destroyed at once. Two jobs in five begin by `adopt`.
  The judge replays every answer on a model, and demands that whatever a command confirmed or the pipe released still stands. It caught all four faults that were planted in a record.
- **The known bugs** were run once each, by their cases. 28 of 30 showed. One needs four cores, and one an old kernel.
- **One closed case**, drawn at random, was run for each of 26 promises that the check had not reached. 23 held, and three lacked the older releases. One of the 23 first ran out of time on the busy cores, and held when it was run again.
- **Probes** compared small programs with their native runs: 29 after `adopt`, alone and with a drain, a killed worker or a stop, and 24 with a drain and a join beside another process.

| Run | Seed | Trials | Faults | Trials that broke a promise |
|---|--:|--:|--:|---|
| All workloads | 410927 | 122 | 517 | 4: `finishes` (40, 67, 109), `runs-again-soon` (112). Three more are the check's error |
| `--unattended` | 733151 | 23 | 58 | None |
| `files` and `copies`, with `power-launcher`, `launcher-kill` and `stop-term` | 58213 | 8 | 46 | 5: `finishes` (0, 1, 3, 6, 7) |
| `mapped-files`, with `standby-pause`, and its trial 2 twice again | 99120 | 6 | 18 | None. Two are the check's error |
| `plain` and `redirected`, with `frozen-store-then-loss` | 30771 | 4 | 8 | 1: `runs-again-soon` (5) |
| The teller | 11-13, 21-23, 31-33, 100-129, 200-229 | 69 | 966 | 41: `disk-bounded` |

The teller's records have 150,040 answers, 25 adoptions, 304 drains, 470 joins, 57 removals, 196 stops, 266 killed launchers and 405 destroyed machines. Those counts include commands that were refused or cut short.

## What the records showed

**The same command refuses a job's own files as changed inputs**, in seven trials. A search of short sequences gave `same-command-refuses-a-draft-renamed-over-an-old-result`.
It is not shown that all seven have that cause. A wrong guess was a write that the power cut had lost: that is refused only if the boot id stays the same, as no real one does.

**After a power cut, a job's own directory passes for another's lock**, in three trials, and each `resume` halted. The cases are `power-loss-gives-a-jobs-directory-to-nobody` and `power-loss-leaves-a-jobs-own-lock-standing`, which ends in a wrong answer.
The judge also counts halts after a power cut against `two-machines`. No checkpoint was missing, so the table does not.

**A recovery took 17 s, where 10 are promised**, in two trials. The first node's disk was stuck, and had been left out about 3.5 s before another node was killed. The cause is unknown. A small case took 8 or 9 s in all 15 runs.

**A join that is cut short leaves a copy that nothing removes.** All 70 stores that the teller found not empty were of nodes whose join, to a job on one machine, had met a stop or a kill.

**Five halts after `standby-pause` seem to be the check's own error.** Its machines have their own boot ids, but share `/proc`. So a standby sees the paused launcher of another machine, and takes it for a stranger that has the file open.
A small case halted in just that setting. It went on both on one machine, and with a pid namespace for each. They are not counted below, and the check should give each machine its own processes.

## Each promise

The counts say how often each was exercised. *Held* covers only the clauses that those runs reach. A promise is *broken* if a record or a case broke it.

| Promise | The check | The teller | Verdict | By |
|---|--:|--:|---|---|
| `only-time` |  |  | **Broken** | `power-loss-leaves-a-jobs-own-lock-standing` (new) |
| `old-disk` | 8 |  | Held |  |
| `no-data-loss` |  |  | **Broken** | `drain-parts-an-output-from-its-other-link` (new), `job-directory-overwrites-the-users-status-file` (new), `resume-empties-an-output-at-the-last-instant` |
| `order` | 24,453 |  | Held |  |
| `order-one-node` | 5,505 |  | Held | Only as the documents word it. The case that breaks the requirements' words needs four cores, and was not run |
| `no-lost-store` | 3,256,652 | 150,040 | Held |  |
| `one-owner` |  |  | Not exercised |  |
| `locks` | 24,456 | 150,040 | Held |  |
| `migrate-once` | 2,877 |  | Held |  |
| `no-spinning` |  |  | Not exercised |  |
| `no-ping-pong` |  |  | Not exercised |  |
| `sharded` |  |  | Not exercised |  |
| `overnight` |  |  | Not exercised |  |
| `many-nodes` |  |  | Not exercised |  |
| `never-stale` | 66 |  | Held |  |
| `old-threads-stop` | 7 |  | Held |  |
| `little-memory` | 18 |  | Held |  |
| `memory-budget` |  |  | **Broken** | `joined-pages-leave-records-behind` |
| `shortcuts` |  |  | Held in one case | `replayed-sweep-ignores-the-rounding-mode` |
| `split-pages` |  |  | Not exercised |  |
| `visits` |  |  | Not exercised |  |
| `lent-lines` |  |  | Not exercised |  |
| `translated` |  |  | Not exercised |  |
| `clock` | 24,456 | 150,040 | Held |  |
| `together` | 684 |  | Held |  |
| `two-machines` | 74 |  | Held |  |
| `confirmed-kept` | 582 | 145 | **Broken** | `remove-empties-a-job-that-began-meanwhile` (new) |
| `right-answer` | 844 | 47 | **Broken** | `power-loss-leaves-a-jobs-own-lock-standing` (new) |
| `no-known-wrong` |  |  | **Broken** | `marker-after-an-ignored-stop-skips-the-run` |
| `no-hang` | 543 |  | **Broken** | `adoption-holds-a-programs-own-named-pipe` (new), `timer-after-mains-exit-stops-the-program`, `file-server-sticks-in-the-midst-of-a-cut` |
| `finishes` | 543 |  | **Broken** | `power-loss-gives-a-jobs-directory-to-nobody` (new), `no-checkpoint-while-child-computes`, `record-fills-etcd-in-the-end`, `collected-order-that-the-job-has-just-moved-loses-the-job` |
| `halt` | 71 |  | **Broken** | `power-loss-gives-a-jobs-directory-to-nobody` (new) |
| `halt-causes` |  |  | Not exercised |  |
| `runs-again-soon` | 145 |  | **Broken** | `python-starts-slowly-under-random-splits`, and the late recovery above |
| `slight-faults` | 26 |  | Held |  |
| `keeps-saving` | 64 |  | Held |  |
| `learns` |  |  | Not exercised |  |
| `gentle-saving` |  |  | Not exercised |  |
| `drain-join` | 14 | 313 | **Broken** | `drain-parts-an-output-from-its-other-link` (new), `drain-parts-a-deleted-file-from-its-writer` (new) |
| `spares` |  |  | Not exercised |  |
| `cpu-features` |  |  | Not exercised |  |
| `no-panic` | 684 | 69 | Held |  |
| `no-strays` | 155 |  | Held |  |
| `mirrors` |  |  | Not exercised |  |
| `domains` |  |  | Held in one case | `old-copies-stay-in-one-rack` |
| `one-machine` |  |  | Not exercised |  |
| `room-checked` |  |  | Not exercised |  |
| `damage` | 11 |  | Held |  |
| `scrubbing` | 4 |  | Held |  |
| `full-disk` | 10 |  | Held |  |
| `stalled-disk` | 13 |  | Held |  |
| `failed-disk` |  |  | Not exercised |  |
| `slow-disk` |  |  | Not exercised |  |
| `disk-bounded` | 454 | 69 | **Broken** | `stopped-join-leaves-a-copy-that-nobody-knows` (new), `requeued-job-leaves-its-old-mirrors` |
| `status-on-disk` |  |  | Held in one case | `stuck-search-confirms-a-childs-output` |
| `resume` |  |  | **Broken** | `power-loss-gives-a-jobs-directory-to-nobody` (new), `takeover-from-afar-halts-at-file-with-other-links` |
| `one-launcher` | 35 |  | **Broken** | `paused-launcher-keeps-a-lock-from-its-successor` |
| `default-standby` | 4 |  | Held |  |
| `standby-gives-back` |  |  | Not exercised |  |
| `standby` | 88 |  | Held |  |
| `old-directory` | 5 |  | Held |  |
| `from-copies` | 5 |  | Held |  |
| `lost-undo` | 5 |  | Held |  |
| `waits` | 4 |  | Held |  |
| `max-wait` |  |  | Not exercised |  |
| `stall-told` | 3 |  | Held |  |
| `returns` | 12 |  | Held |  |
| `left-out` | 2 |  | Held |  |
| `warning` | 2 |  | Held |  |
| `slow-node` |  |  | Not exercised |  |
| `stop` | 41 | 37 | Held |  |
| `stop-signals` |  |  | Not exercised |  |
| `same-command` | 61 |  | **Broken** | `same-command-refuses-a-draft-renamed-over-an-old-result` (new), `jobs-own-replacement-passes-for-a-changed-input`, `same-command-loses-results-on-standard-error` |
| `other-command` |  |  | Not exercised |  |
| `changed-input` | 4 |  | Held |  |
| `held-to` |  |  | Held in one case | `rerun-ignores-an-edit-to-a-file-that-a-child-made` |
| `awaited-file` |  |  | Not exercised |  |
| `libraries` |  |  | Not exercised |  |
| `failed-program` |  |  | Held in one case | `refused-resume-stops-a-failed-jobs-fresh-start` |
| `new-tmpdir` |  |  | Held in one case | `output-in-a-new-tmpdir-is-refused` |
| `remove` | 5 | 57 | **Broken** | `remove-empties-a-job-that-began-meanwhile` (new), `stopped-join-leaves-a-copy-that-nobody-knows` (new) |
| `upgrade` |  |  | Not exercised |  |
| `upgrade-same-command` |  |  | Not exercised |  |
| `upgrade-killed` |  |  | Not exercised |  |
| `upgrade-files` |  |  | Not exercised |  |
| `slurm` | 26 |  | **Broken** | `marker-after-an-ignored-stop-skips-the-run`, `written-marker-after-an-ignored-stop-skips-the-run` |
| `requeued` |  |  | Not exercised |  |
| `schedulers` |  |  | Not exercised |  |
| `scheduler-log` |  |  | Not exercised |  |
| `pipeline-cancels` |  |  | **Broken** | `korn-shells-reader-sees-a-stopped-runs-end`, `script-writes-what-it-collected-of-a-stopped-run` |
| `binary` |  |  | Held in one case | `binary-that-starts-itself-is-not-spread` |
| `script-stops` |  |  | Not exercised |  |
| `container` |  |  | Not exercised |  |
| `workflow` |  |  | Held in one case | `new-output-deleted-during-a-stop-does-not-come-back` |
| `interface` |  |  | Not exercised |  |
| `files` | 668 |  | **Broken** | `power-loss-leaves-a-jobs-own-lock-standing` (new), `drain-parts-an-output-from-its-other-link` (new) |
| `identity` | 446 | 150,040 | Held |  |
| `beside-others` |  |  | Held in one case | `rollback-loses-a-line-appended-to-its-output` |
| `cannot-undo` |  |  | Not exercised |  |
| `listings` |  |  | Not exercised |  |
| `written-behind` | 14 |  | Held |  |
| `read-ahead` |  |  | Held in one case | `background-command-shares-a-lent-offset` |
| `direct-mapping` |  |  | **Broken** | `adoption-copies-a-small-shared-mapping` (new) |
| `copied-mapping` |  |  | Held in one case | `old-hot-mutex-makes-a-file-mapping-stale` |
| `new-inodes` |  |  | Held in one case | `failed-lock-hides-a-paused-launcher` |
| `output-file` | 496 |  | Held |  |
| `script-output` |  |  | Not exercised |  |
| `output-pipe` | 357 | 69 | Held |  |
| `output-again` |  |  | Not exercised |  |
| `reader-leaves` |  |  | Not exercised |  |
| `piped-input` | 16 |  | **Broken** | `adopted-job-reads-its-piped-input-twice` (new) |
| `signals` | 5 |  | Held |  |
| `sockets` | 71 |  | Held |  |
| `reset-connections` |  |  | Held in one case | `reset-unix-connection-ends-cleanly-for-its-server` |
| `forked-child` | 55 |  | **Broken** | `outsider-cannot-signal-child-after-resume`, `command-gets-a-childs-old-pid` |
| `exec-child` | 55 |  | Held |  |
| `child-files` |  |  | Held in one case | `spare-log-takes-a-childs-quota` |
| `child-input` |  |  | **Broken** | `closed-pipe-halts-a-command-that-would-act-anyway` |
| `children-count` |  |  | Not exercised |  |
| `sysv` |  |  | Not exercised |  |
| `adopt` | 31 |  | **Broken** | `adopted-job-loses-its-scripts-offset` (new), `adopted-job-writes-a-copy-of-its-linked-file` (new), `resume-takes-an-adopted-programs-own-output` (new), `adopted-program-has-another-parent` (new), `adoption-keeps-a-scratch-directory-from-going` (new), `adopt-killed-early-disturbs-a-call`, `failed-adoption-cuts-write-to-closed-number` |
| `adopt-signals` |  |  | Not exercised |  |
| `as-linux` | 160 |  | **Broken** | `close-drops-a-lock-that-a-mapping-holds` (new), `lease-fails-anothers-open`, `fixed-mapping-lands-on-a-block`, `other-output-in-closed-directory-stops-start`, `old-write-error-on-another-disk-halts-a-job` |
| `one-machine-view` |  |  | Not exercised |  |
| `code-as-linked` |  |  | Not exercised |  |
| `allocator` |  |  | **Broken** | `allocator-wastes-gaps-between-medium-blocks` |
| `kernels` |  |  | Not exercised |  |
| `ulimits` |  |  | Not exercised |  |
| `exit-status` |  |  | Not exercised |  |
| `doctor` |  |  | Not exercised |  |
| `status-true` |  |  | Held in one case | `jobs-forgets-a-job-whose-disk-was-away` |
| `strangers` | 3 |  | Held |  |
| `wire` |  |  | Not exercised |  |
| `private` | 561 |  | Held |  |
| `key-unseen` | 95 |  | Held |  |
| `own-directories` |  |  | **Broken** | `job-directory-can-be-renamed-by-others` |
| `no-data-in-logs` | 98 |  | Held |  |
| `no-root` | 53 |  | Held |  |
