# Tests that changed for 0.3.0

A fault test may change only if it was itself wrong, and only for one as strict. A model that wrote none of the changes checked them: every test of 0.2.0 (10ef0cda) that has changed, and every case that differs from what its finder wrote. No test was deleted or newly ignored, and no case that had to hold in 0.2.0 is now expected to fail.

*Present* means that the changed case was run once on 0.2.0, and showed its bug. Rust tests and scripts were read, not run.

## Looser at first

| Test | How it was looser | Promise | Now |
|---|---|---|---|
| `changed_and_missing_inputs_are_named`, and the other test of closed inputs | They read the files that they had only opened. That hid a new wrong answer: a program took an input's size and closed it, the input changed during a stop, and `resume` gave 0 with the old size and the new bytes | Broke `changed-input` | The tests are as in 0.2.0, and the system is fixed. That program halts again |
| `a_long_read_moves_the_offset_only_over_what_was_stored` | It no longer checked that a read past the end leaves the offset at the end | None given up | As strict: it checks that after a whole read |
| `scripts/campaign-open-bugs` | It was removed for `scripts/test-bugs`, which only skips an open case that cannot be set up | None given up | Restored. The gate runs those cases too |
| `signal-for-a-childs-old-pid-hits-a-command` | It accepts a halt as well as the native answer, and did not check that the task was spared | `no-known-wrong` allows the halt. `as-linux` stays broken: two processes have one pid | It checks the task, and is present. It still accepts the halt, which is the open bug `command-gets-a-childs-old-pid`. |

## As strict, but a promise is narrower

| Test | Change | Promise |
|---|---|---|
| `a_step_whose_script_has_rewritten_its_input_starts_afresh` | The old run's file must stay, where it had to go | `binary` gives up "the files that it made are removed", which broke `no-data-loss` (`superseded-run-deletes-the-only-copy`) |
| `stop-of-a-pipeline-drops-written-output`, `stop-saves-a-write-that-failed-for-its-signal` | A signal ends the last run, in place of a file. Faults and assertions are the same. Both present | `awaited-file` no longer covers a thread that works between its looks, since that gave a wrong answer (`rerun-takes-an-optional-input-for-an-awaited-file`). The same command is refused, and `resume` goes on |
| `output-deleted-during-a-stop-does-not-come-back` | A second thread waits for the file. Present | The same |

## As strict, with no promise given up

| Test | Change |
|---|---|
| `pipeline-hides-a-stop-from-slurm` | It wanted a valid gzip of half the output. Now a late reader must get all 30 lines and never see the end. Every earlier submission remains. Present, by the new demand |
| `held-file-lock-is-given-to-a-waiter`, `restore-makes-a-private-result-readable-again`, `drain-halts-a-job-whose-input-grows` | Each trial first removes the last one's messages. All present |
| `checkpoint-mixes-two-versions-of-a-shared-file`, `hang-up-is-saved-as-the-end-of-typed-input`, `idle-callers-use-up-the-launchers-descriptors`, `paused-terminal-loses-a-healthy-node` | Their Python was reformatted. All present |
| 32 cases that use `machines.sh` | Two rigs now share their code. All present |
| `a_long_read_is_one_run_of_the_file`, `a_long_write_is_one_run_of_the_file` | The other thread's call may wait for the transfer, as on Linux. The same bytes are demanded |
| `is_alive`, in the command's tests | A thread that has got a dead process's number is not that process |
| `pending_signals_and_timers_return`, and unit tests in `tasks`, `linux`, `chorus.rs` and `trial.rs` | New signatures, and the same assertions |
| `the_log_and_copies_of_every_released_format_are_read` | Stricter: it reads format 3 too |
| `scripts/test`, `scripts/in-kernel`, `scripts/demo` | They set `TESSELLATE_TRUST_KERNELS`, to run where they ran before. The case for the new refusal unsets it |

The neighbour's test in `rollback/neighbour.rs` is new in this release. It came to accept a third halt's message, which is looser than its first version. A halt still fails it if the job was alone, or if any file changed.

## The new cases against 10ef0cda

233 cases that hold in 0.3.0 were run once on 10ef0cda, on 32 busy cores. 222 showed their bug. Eight held since they are of faults that the fixes brought in.
`timer-faster-than-the-link-starves-a-short-visit` and `zero-pages-keep-a-node-from-being-drained` held too, and `timer-signals-restart-a-long-visit-for-ever` gave no verdict.
The last two showed their bugs in a run of the gate before their fixes. The first did not, so it is a weak test.

## From b559304f to 7785a935

Another model that wrote none of them checked these. About 30 changed files are as strict or stricter. These are not:

| Test | Change |
|---|---|
| `abandoned-command-runs-to-its-end` | It accepts a halt that comes before the command's act, and holds only so |
| `command-that-ran-ahead-halts-the-job` | It demanded that very act. Its old demands now need `--rerun-children` |
| `cluster::refuses::fcntl` | It demands a halt. Its old demands need `TESSELLATE_ALLOW_REFUSALS=1` |
| `tests/guests/watchdog.c` | Its beats come from a thread of their own. The old guest started threads between its looks for a cue, and so its command was refused |
| `look-at-another-status-lets-a-script-use-half-an-output` | One row became the open case `script-writes-what-it-collected-of-a-stopped-run` |
| `rollback-loses-a-line-appended-to-its-output` | It is weak: it shows its race in one run of five without the fix. Its first version still loses one line, probably to the job's own write, which was not confirmed |
| `recovery-hides-a-deleted-output-from-the-stop` | It keeps touching the directory, to take timing out. Its first version holds too |

Six tests that had been loosened before 0.2.0 have their limits back: `displaced-threads-starve`, `silent-head-stalls-the-start-of-workers`, `large-input-changes-while-it-is-hashed`, the wrapped scripts' minute,
the cut-off beside a stuck disk, and a slow node's 150 s. For the last, its first rest went from 240 s to 100 s. The last two belong to campaigns, which have not been run since.

## From 9886dfa4 to b3424489

Another model that wrote none of these changes read them all, and ran none.

| Test | Verdict | Change |
|---|---|---|
| `joined-pages-leave-records-behind` | Looser | It counts the directory's entries, on a new workload, since the workers' memory grew without the bug too. It allows 150 and one for every five splits, and sees no other memory. The rest of the leak is the open `pages-unmapped-in-a-conversion-leave-records` |
| `tools/night/hour.py` | Looser in pace, otherwise stricter | Its 80% is of one whole run without faults, and not of the better of two main phases. Every answer is compared, and a run has ten times the native time |
| `a_signal_to_the_process_stops_the_job_which_can_be_resumed` | A narrower promise | It demands that a new pipe is refused, since its start would be a guess. Its old demands need `--input-since-adoption` |
| `status_follows_a_job_to_its_end`, `migrate_returns_once_the_thread_has_moved`, `nodes_can_be_drained_and_can_join`, `a_killed_worker_is_replaced_on_its_own_node` | As strict | Each runs with and without visits. The old demands on threads' places apply without, since a visitor is rightly listed elsewhere. The first three were looser at first |
| `record-fills-etcd-in-the-end` | As strict | Its 100 s had become 880, and are back |
| `cli/guests/phases.c` | As strict | It judges the last six short threads made, and not those alive. Scores, widths and limits are the same |
| `timer-signals-restart-a-long-visit-for-ever` | As strict | A set-up run of 12 s without visits has gone. The three runs that give the verdict are the same |
| `lower_file_size`, in conformance | As strict | It demands no warning, since the limit is now enforced. `own-limit-on-file-size-is-not-enforced` tests that |
| `forked-child-starves-on-full-cores`, `ask.c`, `stick.c`, `etcd.sh`, `handover.rs`, `world.rs`, `tools/third-party`, `scripts/test-bugs` | As strict | Moved code, or a new field, function, option or package |
| `tools/promises` | Stricter | A standby that has taken over dies with its node's service, except in `kill-all`. Such a kill has a takeover's 90 s, and not a node's 10. `standby-restart` is new |
| `forked-child-addition-starves` | Stricter | It always has four threads |
| `from-copies-needs-a-node-that-was-lost-long-ago` | Stricter | It does without `--trust-copy` |
| `look-at-another-status-lets-a-script-use-half-an-output`, conformance | Stricter | Two more rows, and two more modes |
| `open.txt`, `limits.txt` | Stricter | Fixed cases must now hold. No case that had to hold is now expected to fail |

Another model found the two rewritten tests of `baselines.rs`, and those of the slow link, as strict as before.

## From d247868e to b3bad6d2

These were read by a model that wrote none of them, as were the cases that differ from their finders' copies. Only the runs named here were made. No test was deleted, and no case that had to hold at d247868e is now expected to fail.

| Test | Verdict | Change |
|---|---|---|
| `commands-end-when-they-would-on-linux` | Looser, and a narrower promise | Two scripts linger in one `perl`, and not in a loop of `sleep`s. Such a loop now counts as polling, and its end is in doubt. Its `sort` has one thread. The old workload was not run again |
| `tools/promises/slurm.py` | Looser, and a narrower promise | Its script unsets the array's bounds, to avoid a real refusal. The expected failure `array-task-submitted-alone-is-refused` keeps the old demand |
| `record-fills-etcd-in-the-end`, `record-fills-a-shared-etcd` | Looser in time | The 200 checkpoints have 900 s in all, and not 100, but only 30 s each. Quota and verdict are the same. The first case took 21 s here, and 92 s in its author's runs on shared cores |
| `vsyscall-without-seccomp-gives-the-nodes-core` | A narrower promise | It accepts a named halt, and holds only so. A static program that does not use that page must run |
| `rdpid-gives-pinned-thread-another-cpu` | A narrower promise | An unpinned job may halt on a core whose number it lacks, where a run of the older build gave a wrong answer. At first that halt hid the case's own bug, as a run showed. It now pins on core 0 too, if it may use that core |
| `standby-dies-with-every-daemon` | As strict | Its 50 s had become 120, and are back. It held in one run with 50. It waits for the nodes' notes before the kill, and demands that they go |
| `orderly-restart-of-the-standbys-node-stops-the-job` | As strict | Its 15 s had become 90, and are back |
| `stop-under-make-loses-a-databases-rows` | As strict | Its 300 s had become 900, and are back |
| `write-during-a-torn-save-halts-for-good` | As strict | It holds the commit, and no longer races it |
| `warned.c`, in conformance | As strict | `RLIMIT_AS` is now enforced, so the warning is tested with `RLIMIT_NPROC` |
| `rerun-misses-an-attribute`, `scripts-front-goes-back-to-an-earlier-one` | As strict | Each is part of its finder's case. The other rows are the open `rerun-misses-the-end-of-a-file-opened-to-append` and `scripts-empty-front-goes-back-to-an-earlier-one` |
| `drives.sh`, `script-table.sh`, unit tests in `linux`, `hostfs` and `origin`, and ten finders' cases | As strict | Clean-up, new options or signatures, and lint |
| The rest of `tools/promises` | Stricter | `kill-all` spares no standby, and there are three new faults of drives. A standby no longer sees another machine's launcher in `/proc`, which was the rig's error |
| `tools/night/hour.py` | Stricter | Its 80% is of the better of two main phases again |
| `blocking-wait-sees-a-script-end-early`, `tidy-command-is-taken-to-die-of-sigpipe`, `first-stage-of-an-abandoned-pipeline-gives-0` | Stricter | A halt no longer passes |
| `adoption-keeps-a-scratch-directory-from-going`, `childrens-time-counts-against-the-parents-limit`, `script-that-enters-a-new-directory-cannot-resubmit` | Stricter | Each has one more demand |

These changed between 10ef0cda and d247868e, and no section above names them:

| Test | Verdict | Change |
|---|---|---|
| `store-in-memory-confirms-checkpoints` | Stricter | A warning no longer passes. The store must be refused, or the checkpoint must outlast the restart. It held in one run |
| `tests/bugs/lib.sh`, `cli/support.rs`, `small-stores-are-not-reported` | As strict | They set `TESSELLATE_TRUST_STORE`, so that a tmpfs can still stand for a disk. The case above turns that off |
| `is_timed`, `scripts/campaign-policy` | Stricter | The limits that only that campaign applied now always apply |
| `line-appended-to-inherited-output-is-lost`, `check` in `cli/adopt.rs` | As strict | A rollback blanks old lines of standard error, so they wait for the new line, and not for a second copy |
| `tools/sim` | Stricter | Six more scenarios, one more run for each seed, and four more seeded bugs. The older budgets are the same |

These changed between d4266ff5 and the runs at `f2f2c431`, or just after. A model that had not written them checked each.

| Test | Verdict | Change |
|---|---|---|
| `lookout-hangs-a-wrapper-that-waits-for-descendants` | As strict | It waited for a line that a run of under a second does not print. It now waits for the output, and its 20 s begin no later |
| `OldThreadsStopFirst`'s watcher | As strict | A counter that reads 0 counts as absent, since a dead worker's freed pages read so |
| `tools/promises/recorder.py` | As strict | The adopting machine does not see the mock drives, which would now refuse its adoption |
| `tools/sim`, the tests of loans | Stricter | New seeds for excerpts and for loans in place. The old seeds do as they did |
| The tests of leaps, of the search for a width, and of `Pacing` | Gone | With what they tested |
| `kept_pages`, which is new | **Looser with default options** | With fetching ahead it kept 119 to 208 MiB, and demanded 160. Those bounds, and a drain's, now apply without fetching ahead. With it, a further test demands the right answer and 80 MiB. The checker did not approve: survivors hold copies that `find_copies` passes over, perhaps since a first touch is granted a whole extent. That is an open issue |
