# The check of every promise, after 0.4.0

A model that wrote none of the product checked the release build of 4890b782 against the 178 promises of the brief and the documents.
Those are the rows of `tools/promises/list.md`, and those that 0.4.0's documents add.

**107 held, 52 are broken, and 19 were not exercised.** Records exercised 132. Five bugs are new.

## New bugs

| Case | What happens | Needs |
|---|---|---|
| [`refused-second-command-leaves-a-hole-in-the-output`](../bugs/refused-second-command-leaves-a-hole-in-the-output.md) | A running job's command is given again with `>out`, and is refused. The job ends with 0, and its earlier output is NUL bytes | Plain use |
| [`recovery-parts-a-reused-name-from-its-reader`](../bugs/recovery-parts-a-reused-name-from-its-reader.md) | The reader of a file that is still being written gets only a part, if that name has had another file | A killed worker |
| [`seek-for-data-leaves-lent-bytes-old`](../bugs/seek-for-data-leaves-lent-bytes-old.md) | A read gives overwritten bytes after `SEEK_DATA` has told of the change | An odd program |
| [`same-command-is-refused-for-the-standbys-last-line`](../bugs/same-command-is-refused-for-the-standbys-last-line.md) | The same command takes a printing job from its standby, and is then refused | The launcher's machine is lost |
| [`doctor-passes-cloned-nodes-that-take-no-checkpoints`](../bugs/doctor-passes-cloned-nodes-that-take-no-checkpoints.md) | `doctor` passes nodes from one image, on which no job takes checkpoints | Plain use |

## Method

All of it ran in 40 minutes on three cores of one host, whose load was up to six for each core. No recorded job's heap was over 1 GB.

| Part | What ran | Outcome |
|---|---|---|
| An operator's record | 29 jobs on six standing nodes, with 621 random operations, 518 launchers and 923 confirmations | No confirmed step was lost. Each output was right |
| Restored projects | 16 jobs of `fsfuzz` and `mapfuzz`. Each was stopped or killed, and its files and directory came back by `tar` or `cp`, 64 times in all | Each `resume --trust-copy` went on, and each guest found its files as it had left them |
| Probes | 87 short runs, each for a few promises that `tools/promises` lacks, or for a lead | They led to the new bugs |
| `tools/promises/check --tour --seed 510001` | 58 of its 216 trials, with 169 faults of 72 kinds | All held |
| The same judge, with plans of our own | Ten trials, with 52 faults: loans and lent lines under partitions; forks, mappings and pipes with little memory; full disks; changed commands; rival launchers | All held |
| Open cases | 41, chosen to cover many promises | 38 were present. Two held, and one needs four cores. |
| Fixed cases | 28, for promises that no record had | 27 held. One needs four cores |

In the operator's record, the guest draws a fresh salt at each step, and its threads scramble the heap with it. It writes the step to its output, a log and a renamed file, and at once to standard error.
A successful `checkpoint`, `drain`, `join`, stop or warning *confirms* the last step that was seen before it was given. At the end, a native run with the output's salts must give the same output. Each confirmed step must be in it, and the other files must agree.

These were the operations:

- `drain`, and then that node's disk is wiped, with or without the loss of another. Two drains, joins and a checkpoint at once. Any of those while the launcher is stopped or killed, or a node is paused.
- A stop, and then the same command or `resume`: on other nodes, with swapped disks, with a new key, or from a renamed directory.
- A backup of the directory and the stores by `cp` or `tar`, which is put back. An older backup, which must be refused and change no file. `--from-copies`.
- `remove` and `jobs --remove-older-than`, of a running job, a copy, an old backup and a neighbour on the same nodes.
- SIGTERM and SIGKILL to a daemon.

Four alarms were the check's own mistakes, and are not counted:

- A `drain` succeeded and said that the job had first gone back, for a paused node. The check had taken that for a confirmation.
- A key of mode 644 was accepted, since its directory was private. In an open one it was refused.
- The same command went on with a job of "an earlier release", which was 0.4.0.
- A standby read `/dev/shm`, since it had the launcher's boot id. With another it halted.

The recorder and the probes were written for this one run, and are not kept.

## Verdicts on the leads

| Lead | Verdict |
|---|---|
| Readers of reused names | **Real.** It is `recovery-parts-a-reused-name-from-its-reader`. The reader got a part in 12 of 13 kinds of reuse or renaming, and never another file's bytes |
| Lent data is older than its index | **Real for `SEEK_DATA`,** as `seek-for-data-leaves-lent-bytes-old`. Not reproduced in eight rounds each with an index that is read, is lent itself or is mapped directly, with a semaphore, or with a lock |
| An empty element of a `writev` panics | **Real,** in 3 of 3 runs, and in 0 of 2 with no empty element. It is the line of `empty-write-under-a-lock-panics-the-worker` |
| Full nodes and split pages | Not reproduced in 38 recoveries, drains and joins under `--split-at-random`, with the right answers. The 24 on full nodes kept under 1 MiB in each run. The 14 with more room kept 154 MiB |
| Kept pages, with a killed inner daemon | Not reproduced in four kills of node 0 or 1, on eight nodes with `--fan-out 2`. Only 7 MiB were kept |
| A torn load of 16 bytes | Not reproduced on Intel, in 17.9 million loads with 5,708 visits |
| `peeking.rs` panics at a page that is joined | No panic in any run with split pages. Nothing forced that moment |
| A ghost thread in the roster | Not reproduced in four runs that made threads, two of them over slow links |
| A core leaves out a thread whose `rax` is 60 | Not reproduced. All five threads were in each of ten cores |
| A standby halts behind a paused launcher | Not reproduced on one machine, in 16 takeovers with locks, mappings and both fuzzing guests. No file server was tried |
| A store keeps data after the job's end | Not reproduced after any job of the operator's record. Those had standing nodes, and the lead had ssh |
| "Others may have written", with no other writer | Seen for a mapped file, after a takeover and in a restored project, where the rules give a rollback no proof. Never in the operator's record |
| Never tried: loans and lent lines under partitions; forks, mappings and pipes with little memory | Held, in one trial or two each. Only the forks' trial evicted pages |
| `Taker::take` after its wait; a restart of an NFS server; large nodes; jobs that did not end; flaky tests; the leads on room, members and crowds | No verdict |

## Each promise

*Own* counts the checks that passed in the operator's record, the restores and the probes. *Tour* is the judge's count from `tools/promises`.
*Broken* means that a run here showed it, and the note names one case, which is a known one unless it is marked new. A promise can hold in every record and still be broken.
*Held* covers only the clauses that were tried, at this small size. Of those, 19 rest on one fixed case, and 10 have an open case that was not run or did not show.

| Promise | Verdict | Own | Tour | Note |
|---|---|--:|--:|---|
| `only-time` | **broken** | 66 | 68 | New: `recovery-parts-a-reused-name-from-its-reader` |
| `old-disk` | held | - | 6 | |
| `no-data-loss` | **broken** | 28 | 43 | New: `refused-second-command-leaves-a-hole-in-the-output` |
| `order` | held | - | 8,256 | But `turn-kills-a-load-from-a-sealed-page` is open, and did not show here |
| `order-one-node` | **broken** | - | 2,143 | A known limit. In 8 of 8 runs, 297 to 824 of 20,000 loads passed a store. With `--consistency sequential` none did |
| `no-lost-store` | held | - | 921,712 | |
| `one-owner` | not exercised | - | - | |
| `locks` | **broken** | - | 8,256 | `wake-during-a-checkpoint-finds-no-sleeper` |
| `migrate-once` | held | - | 713 | |
| `no-spinning` | held | - | - | In the case `children-at-a-spin-lock-keep-stopping-its-holder`. But `yielding-queue-lock-collapses-for-good` is open, and was not run |
| `no-ping-pong` | not exercised | - | - | `bounded-channel-collapses-when-spread` is open, and was not run |
| `sharded` | not exercised | - | - | |
| `overnight` | not exercised | - | - | |
| `many-nodes` | **broken** | 1 | 1 | `many-nodes-take-the-programs-descriptors` |
| `never-stale` | held | - | 28 | |
| `old-threads-stop` | held | - | 5 | |
| `little-memory` | **broken** | 3 | 7 | `lone-appender-collapses-past-its-node` |
| `memory-budget` | **broken** | - | 13 | `recovery-copies-quiet-pages-beside-a-trustee` |
| `shortcuts` | **broken** | - | 58 | `empty-write-under-a-lock-panics-the-worker` |
| `split-pages` | **broken** | 3 | 33 | `empty-write-under-a-lock-panics-the-worker` |
| `visits` | held | 2 | 50 | But `copy-from-a-visited-page-stalls-for-seconds` is open, and was not run |
| `lent-lines` | held | - | 11 | |
| `translated` | held | - | 15 | |
| `clock` | held | - | 8,256 | |
| `kept-pages` | held | 4 | 19 | |
| `quiet-pages` | held | - | 13 | |
| `bins` | held | - | 9 | But `turn-kills-a-load-from-a-sealed-page` is open, and did not show here |
| `gathered-threads` | held | 1 | - | But `yielding-queue-lock-collapses-for-good` is open, and was not run |
| `memory-told` | held | 1 | - | |
| `core-numbers` | held | 1 | - | |
| `out-of-memory` | held | 2 | - | |
| `live-migration` | held | 8 | - | |
| `not-slower` | **broken** | - | - | `lone-appender-collapses-past-its-node` |
| `trials-bounded` | not exercised | - | - | `copy-from-a-visited-page-stalls-for-seconds` is open, and was not run |
| `fair-threads` | not exercised | - | - | |
| `index-copied` | not exercised | - | - | |
| `network-bounded` | not exercised | - | - | |
| `together` | held | - | 262 | |
| `two-machines` | held | 26 | 13 | |
| `confirmed-kept` | **broken** | 288 | 212 | `afresh-takes-the-jobs-own-write-for-new-input` |
| `right-answer` | **broken** | 86 | 330 | `lock-on-a-mapped-file-goes-early-after-a-recovery` |
| `no-known-wrong` | **broken** | - | - | `held-file-mixes-threads-writes` |
| `no-hang` | **broken** | 132 | 191 | `fast-output-still-fills-the-disk-and-hangs` |
| `finishes` | **broken** | 210 | 191 | `hidden-name-on-fuse-loses-the-job` |
| `halt` | **broken** | 3 | 7 | `hidden-name-on-fuse-loses-the-job` |
| `halt-causes` | **broken** | 2 | - | `bad-link-of-a-bundle-halts-the-job` |
| `runs-again-soon` | held | - | 84 | But `lossy-rack-keeps-a-recovery-from-ending` is open, and was not run |
| `slight-faults` | held | - | 13 | |
| `keeps-saving` | **broken** | 4 | 53 | `many-locked-files-stop-checkpoints` |
| `learns` | not exercised | - | - | |
| `gentle-saving` | **broken** | - | - | `first-checkpoint-of-an-epoch-saves-everything` |
| `drain-join` | **broken** | 645 | 12 | `drain-frees-the-launchers-own-machine` |
| `spares` | held | 9 | - | |
| `cpu-features` | not exercised | - | - | |
| `no-panic` | **broken** | - | 262 | `empty-write-under-a-lock-panics-the-worker` |
| `no-strays` | held | - | 68 | |
| `flat-long-run` | **broken** | - | - | `deleted-temporary-files-leave-notes` |
| `mirrors` | held | - | 35 | |
| `domains` | **broken** | 4 | - | `restarted-node-shares-its-copies-with-its-neighbour` |
| `one-machine` | not exercised | - | - | |
| `room-checked` | held | - | - | In the case `job-outgrows-its-mirrors` |
| `damage` | held | 17 | 2 | |
| `scrubbing` | held | - | 1 | |
| `full-disk` | held | - | 7 | |
| `stalled-disk` | held | - | 1 | |
| `failed-disk` | held | - | 1 | |
| `slow-disk` | not exercised | - | - | |
| `disk-bounded` | held | 29 | 147 | |
| `status-on-disk` | held | - | - | In the case `launcher-lost-at-the-end-exits-0-without-output` |
| `busy-disk` | **broken** | - | - | `checkpoint-fails-behind-a-busy-server` |
| `etcd-bounded` | held | - | - | In the case `job-compacts-anothers-history-in-etcd` |
| `resume` | held | 221 | 50 | But `resume-empties-an-output-at-the-last-instant` is open, and was not run |
| `one-launcher` | held | - | 11 | |
| `default-standby` | held | 5 | 4 | But `takeover-waits-for-each-node-of-a-lost-rack` is open, and was not run |
| `standby-gives-back` | **broken** | 4 | - | New: `same-command-is-refused-for-the-standbys-last-line` |
| `standby` | held | 16 | - | |
| `old-directory` | **broken** | 169 | 1 | `snapshot-of-the-last-moment-repeats-lines` |
| `from-copies` | held | 70 | 1 | |
| `lost-undo` | held | 35 | 1 | |
| `standby-paths` | held | 2 | - | |
| `waits` | **broken** | - | 2 | `job-that-waits-for-its-record-is-taken-for-stuck` |
| `max-wait` | held | 2 | - | |
| `stall-told` | held | 1 | 1 | |
| `returns` | **broken** | - | 22 | `refused-join-keeps-a-drained-node-in-the-job` |
| `left-out` | **broken** | - | 2 | `bad-link-of-a-bundle-halts-the-job` |
| `warning` | held | 100 | 5 | But `realloc-of-a-large-block-holds-up-a-stop` is open, and was not run |
| `slow-node` | not exercised | - | - | `lossy-rack-keeps-a-recovery-from-ending` is open, and was not run |
| `default-wait` | not exercised | - | - | |
| `stop-if-stuck` | **broken** | 2 | - | `computing-forked-child-is-taken-for-stuck` |
| `stop` | **broken** | 734 | 8 | `own-second-link-passes-for-another-user` |
| `stop-signals` | held | 2 | - | |
| `same-command` | **broken** | 71 | 8 | `job-that-looked-for-many-names-is-refused` |
| `other-command` | held | - | 14 | |
| `changed-input` | held | 3 | 1 | |
| `all-as-it-was` | held | 2 | 7 | |
| `declared-word` | held | - | 7 | |
| `libraries` | held | 1 | - | |
| `failed-program` | held | - | 1 | |
| `new-tmpdir` | held | 1 | - | |
| `remove` | held | 184 | 3 | |
| `afresh` | **broken** | 2 | - | `afresh-takes-the-jobs-own-write-for-new-input` |
| `upgrade` | held | 4 | - | |
| `upgrade-same-command` | held | 4 | - | |
| `upgrade-killed` | held | 4 | - | |
| `upgrade-files` | not exercised | - | - | |
| `slurm` | held | - | 2 | |
| `requeued` | held | - | 1 | But `file-that-dash-holds-halts-a-requeued-job` is open, and was not run |
| `schedulers` | held | - | - | In the case `pbs-pipeline-hides-a-stop` |
| `scheduler-log` | held | - | - | In the case `cut-off-refill-repeats-the-start-of-slurms-log` |
| `script-ends` | **broken** | - | - | `driver-that-catches-sigterm-makes-its-marker` |
| `binary` | held | 3 | - | |
| `script-stops` | held | 1 | - | |
| `container` | held | 2 | - | |
| `workflow` | held | - | - | In the case `deleted-output-of-a-child-does-not-come-back` |
| `interface` | held | 3 | - | |
| `queue` | held | 1 | - | |
| `requeue-option` | held | - | - | In the case `grace-time-fails-job-instead-of-requeueing` |
| `warning-holds` | held | - | - | In the case `warning-between-runs-is-lost` |
| `nightly` | not exercised | - | - | |
| `files` | **broken** | 124 | 170 | `own-second-link-passes-for-another-user` |
| `identity` | held | - | 117 | |
| `beside-others` | **broken** | 1 | - | `write-between-proof-and-cut-is-lost` |
| `cannot-undo` | held | 1 | - | |
| `listings` | held | - | - | In the case `seekdir-skips-names-after-a-rollback` |
| `written-behind` | held | - | 4 | |
| `read-ahead` | **broken** | - | 48 | New: `seek-for-data-leaves-lent-bytes-old` |
| `direct-mapping` | held | 2 | - | |
| `copied-mapping` | held | - | - | In the case `migration-makes-a-private-mapping-stale` |
| `new-inodes` | held | - | - | In the case `failed-lock-hides-a-paused-launcher` |
| `set-aside` | **broken** | 1 | - | `write-between-proof-and-cut-is-lost` |
| `open-readers` | **broken** | 1 | - | New: `recovery-parts-a-reused-name-from-its-reader` |
| `refusal-changes-nothing` | held | 2 | - | |
| `common-files` | held | 1 | - | |
| `moved-files` | held | 1 | - | |
| `compared-mapping` | held | - | - | In the case `private-mapping-of-a-changed-file-on-tmpfs-crawls` |
| `many-files` | not exercised | - | - | `recovery-crawls-past-renamed-buckets` is open, and was not run |
| `output-file` | **broken** | 1 | 219 | New: `refused-second-command-leaves-a-hole-in-the-output` |
| `script-output` | held | 1 | - | |
| `output-pipe` | **broken** | - | 112 | `twins-whole-piece-passes-for-a-release` |
| `output-again` | held | - | 1 | |
| `reader-leaves` | held | 1 | - | |
| `piped-input` | **broken** | - | 7 | `piped-input-cuts-whole-records` |
| `signals` | held | - | 3 | |
| `sockets` | held | - | 19 | |
| `reset-connections` | held | - | 5 | |
| `standard-error` | **broken** | 1 | - | `standard-error-tears-held-lines` |
| `forked-child` | held | - | 21 | |
| `exec-child` | held | - | 12 | |
| `child-files` | held | - | - | In the case `spare-log-takes-a-childs-quota` |
| `child-input` | **broken** | 1 | - | `peek-at-zgrep-halts-the-job` |
| `children-count` | held | 1 | - | |
| `sysv` | held | 1 | - | |
| `adopt` | **broken** | - | - | `failed-adoption-ends-the-program-at-a-late-reset` |
| `adopt-signals` | held | - | - | In the case `adoption-loses-signals` |
| `child-room` | held | - | - | In the case `child-is-refused-room-on-a-disk-that-never-fills` |
| `child-named` | held | 1 | - | |
| `fork-cost` | not exercised | - | - | |
| `as-linux` | **broken** | - | 68 | `held-file-mixes-threads-writes` |
| `one-machine-view` | **broken** | 1 | - | `lost-node-halves-the-limit-on-threads` |
| `code-as-linked` | held | 1 | - | |
| `allocator` | **broken** | - | - | `allocator-wastes-gaps-between-medium-blocks` |
| `kernels` | held | - | - | In the case `own-umask-fails-every-create-in-a-container` |
| `ulimits` | **broken** | 1 | - | `waiting-threads-count-twice-against-the-limit` |
| `exit-status` | held | 3 | 2 | |
| `doctor` | **broken** | 3 | - | New: `doctor-passes-cloned-nodes-that-take-no-checkpoints` |
| `status-true` | **broken** | 43 | - | `jobs-leaves-out-a-suspended-job` |
| `crash-told` | **broken** | 2 | - | `crash-after-a-resume-leaves-no-core` |
| `stacks` | held | 1 | 12 | |
| `bad-kernels` | held | - | - | In the case `job-runs-on-a-kernel-that-loses-stores` |
| `others-tests` | not exercised | - | - | |
| `estimates` | held | 1 | - | |
| `strangers` | held | - | 1 | |
| `wire` | held | - | - | In the case `key-crosses-the-network-under-slurm` |
| `private` | held | - | 195 | |
| `key-unseen` | held | - | 40 | |
| `own-directories` | held | 2 | - | |
| `no-data-in-logs` | held | - | 47 | |
| `no-root` | held | - | 22 | |
