# What became of the losses and wrong answers that were suspected at 10ef0cda

They came from reading the code, the manual's caveats and this journal. The pairing of each with its cases is model-labelled.

## Those that now have a case

Each page says whether its bug is fixed.

| Suspicion | Cases |
|---|---|
| A script takes part of a stopped run's output for the whole | [script-reads-a-stopped-runs-pipe-to-its-end](../bugs/script-reads-a-stopped-runs-pipe-to-its-end.md) |
| The same under PBS, LSF or Grid Engine | [pbs-pipeline-hides-a-stop](../bugs/pbs-pipeline-hides-a-stop.md) |
| A command runs past a pipe that is closed unread | [abandoned-command-runs-to-its-end](../bugs/abandoned-command-runs-to-its-end.md) |
| A requeue mixes old and new inputs | [requeued-loop-gives-one-sample-the-others-answer](../bugs/requeued-loop-gives-one-sample-the-others-answer.md) |
| A rollback destroys what others wrote | [rollback-destroys-anothers-new-file-at-a-freed-name](../bugs/rollback-destroys-anothers-new-file-at-a-freed-name.md), [rollback-loses-what-the-job-wrote-over](../bugs/rollback-loses-what-the-job-wrote-over.md) |
| A rollback loses another's line in a log | [rollback-loses-a-line-appended-to-its-output](../bugs/rollback-loses-a-line-appended-to-its-output.md), [rollback-loses-a-line-appended-to-its-output-on-nfs](../bugs/rollback-loses-a-line-appended-to-its-output-on-nfs.md) |
| A refused call only warns | [refused-call-goes-unnoticed](../bugs/refused-call-goes-unnoticed.md) |
| A keyed segment is private | [keyed-segment-is-private-to-the-job](../bugs/keyed-segment-is-private-to-the-job.md) |
| A lock is let go in a recovery | [recovery-lets-go-of-a-record-lock](../bugs/recovery-lets-go-of-a-record-lock.md), [held-file-lock-is-given-to-a-waiter](../bugs/held-file-lock-is-given-to-a-waiter.md) |
| A kernel loses a store | [job-runs-on-a-kernel-that-loses-stores](../bugs/job-runs-on-a-kernel-that-loses-stores.md) |
| The same command ignores a time, the umask or a variable | [rerun-ignores-a-time-that-it-asked-for](../bugs/rerun-ignores-a-time-that-it-asked-for.md), [rerun-ignores-a-tighter-umask](../bugs/rerun-ignores-a-tighter-umask.md), [rerun-ignores-variables-that-look-like-lsfs](../bugs/rerun-ignores-variables-that-look-like-lsfs.md) |
| A child sees its parent's former output or directory | [child-finds-programs-former-output](../bugs/child-finds-programs-former-output.md), [parents-directory-is-stale-in-a-container](../bugs/parents-directory-is-stale-in-a-container.md) |
| A private mapping misses stores to a shared one | [private-mapping-misses-unsaved-stores](../bugs/private-mapping-misses-unsaved-stores.md) |
| A large shared mapping and another process miss each other's stores | [store-to-a-large-mapping-never-reaches-a-poller](../bugs/store-to-a-large-mapping-never-reaches-a-poller.md), [copied-mapping-misses-a-change-that-is-undone](../bugs/copied-mapping-misses-a-change-that-is-undone.md), [another-users-store-to-a-large-mapping-is-undone-unseen](../bugs/another-users-store-to-a-large-mapping-is-undone-unseen.md) |
| A standby's log, with the only output, is deleted | [taking-a-job-back-deletes-its-terminal-output](../bugs/taking-a-job-back-deletes-its-terminal-output.md) |
| A job's directory from a snapshot goes unnoticed | [rollback-is-unnoticed-without-extended-attributes](../bugs/rollback-is-unnoticed-without-extended-attributes.md), [snapshot-with-own-stores-ignores-the-state-directory](../bugs/snapshot-with-own-stores-ignores-the-state-directory.md) |
| Standard error repeats | [results-on-standard-error-come-twice](../bugs/results-on-standard-error-come-twice.md) |
| A signal is lost with the launcher, or at an adoption | [signal-is-lost-with-the-launcher](../bugs/signal-is-lost-with-the-launcher.md), [adoptions-commit-mixes-up-signals](../bugs/adoptions-commit-mixes-up-signals.md) |
| A takeover drops attributes | [takeover-strips-extended-attributes](../bugs/takeover-strips-extended-attributes.md) |
| A write to `/proc` repeats | [rollback-repeats-a-write-to-a-kernel-setting](../bugs/rollback-repeats-a-write-to-a-kernel-setting.md) |
| A child's unsynced output earns status 0 | [stuck-search-confirms-a-childs-output](../bugs/stuck-search-confirms-a-childs-output.md) |
| A child meets a quota because of the spare log | [spare-log-takes-a-childs-quota](../bugs/spare-log-takes-a-childs-quota.md) |
| A killed `resume` forgets a lease | [resume-killed-between-two-records-forgets-a-lease](../bugs/resume-killed-between-two-records-forgets-a-lease.md) |
| Two pinned threads get one core's number | [rdtscp-gives-pinned-thread-another-cpu](../bugs/rdtscp-gives-pinned-thread-another-cpu.md), [rdpid-gives-pinned-thread-another-cpu](../bugs/rdpid-gives-pinned-thread-another-cpu.md) |
| Unlike CPUs compute differently | [nodes-of-two-vendors-compute-differently](../bugs/nodes-of-two-vendors-compute-differently.md), [rdtsc-goes-back-on-another-machine](../bugs/rdtsc-goes-back-on-another-machine.md) |
| `MAP_FIXED` wipes a block | [fixed-mapping-lands-on-a-block](../bugs/fixed-mapping-lands-on-a-block.md) |
| Lowered limits do nothing | [own-cpu-limit-never-ends-the-search](../bugs/own-cpu-limit-never-ends-the-search.md), [own-limit-on-file-size-is-not-enforced](../bugs/own-limit-on-file-size-is-not-enforced.md), [own-memory-limit-is-not-enforced](../bugs/own-memory-limit-is-not-enforced.md) |
| An adoption cuts a copy or a message short | [adopt-cuts-a-copy-within-a-file-short](../bugs/adopt-cuts-a-copy-within-a-file-short.md), [adopt-cuts-a-message-short](../bugs/adopt-cuts-a-message-short.md) |
| `resume >FILE` empties a finished output | [resume-empties-an-output-at-the-last-instant](../bugs/resume-empties-an-output-at-the-last-instant.md) |
| An old launcher finishes a call after a takeover | [moved-jobs-launcher-makes-one-late-call](../bugs/moved-jobs-launcher-makes-one-late-call.md) |
| A scheduler's log is shared, deleted or half refilled | [twins-output-passes-for-a-release](../bugs/twins-output-passes-for-a-release.md), [deleted-slurm-output-gets-only-the-rest](../bugs/deleted-slurm-output-gets-only-the-rest.md), [cut-off-refill-repeats-the-start-of-slurms-log](../bugs/cut-off-refill-repeats-the-start-of-slurms-log.md) |
| A signal reaches the wrong process by its pid | [signal-in-a-pid-namespace-hits-a-forked-child](../bugs/signal-in-a-pid-namespace-hits-a-forked-child.md), [signal-for-a-childs-old-pid-hits-a-command](../bugs/signal-for-a-childs-old-pid-hits-a-command.md) |
| Small values are wrong | [gs-base-shows-runtimes-address](../bugs/gs-base-shows-runtimes-address.md), [peak-memory-is-forgotten-at-a-recovery](../bugs/peak-memory-is-forgotten-at-a-recovery.md) |
| A guess makes a file's clean page stale | [futex-makes-a-private-mapping-stale](../bugs/futex-makes-a-private-mapping-stale.md), [migration-makes-a-private-mapping-stale](../bugs/migration-makes-a-private-mapping-stale.md), [old-hot-mutex-makes-a-file-mapping-stale](../bugs/old-hot-mutex-makes-a-file-mapping-stale.md) |
| A replay skips a floating-point exception | [replayed-sweep-ignores-the-rounding-mode](../bugs/replayed-sweep-ignores-the-rounding-mode.md) |
| An `mprotect` that fails changes nothing | [failed-mprotect-changes-nothing](../bugs/failed-mprotect-changes-nothing.md) |

## The others

| Suspicion | What became of it |
|---|---|
| A fired `EPOLLONESHOT` watch reports again after a restore | It does not: `a_one_shot_watch_that_has_fired_stays_quiet_until_it_is_armed` |
| A store counts a file that it cannot open as synced, even for `EMFILE` | A shortage of ours now fails the sync. That was mended by reading |
| A program writes after a call that has halted the job | The origin serves no file call after a halt. Only read |
| `__malloc_hook` does nothing | So it is natively from glibc 2.34 on. With an older one the program needs `--no-allocator`. Not tried |
| A job once seemed to go on from before a confirmed checkpoint | The checker had a race that would explain it. No [check](../proof/promise-check-of-the-core.md) has shown it since |
| `resume` once refused a checkpoint on overlayfs | The message was not kept, so it cannot be tried |
| After `kill(getpid())`, a thread that unblocks the signal runs no handler | Real when the launcher's packets are lost. [Fixed](../bugs/unblocking-thread-misses-a-sent-signal.md) |
| A visit tears an aligned load of 16 bytes on a split page | Not reproduced in 716,000 loads and 4,300 visits, on AMD. By reading it could, if a half arrived between two tries. Such a load now counts as a miss. No test forces that |
| After a failed adoption, a half-done call gives an error in place of its count | Real for a reset just after `poll`. [It now halts](../bugs/failed-adoption-hides-a-count-at-a-late-reset.md). `EDQUOT` and `ESTALE` were not tried |
| A copied mapping merges another's bytes just after the job's own write | An addition was lost, with status 0. [Fixed on local file systems](../bugs/own-write-hides-anothers-store-to-a-copied-mapping.md) |
| The vsyscall page gives the node's core where seccomp is forbidden | Real. [Open](../bugs/vsyscall-without-seccomp-gives-the-nodes-core.md) |
| A segment whose directory could not be synced stays listed | Real in 0.2.0. [Already fixed](../bugs/unsynced-segment-stays-listed.md), and now has a case |
| After an upgrade, a dropped page of the allocator is read from the new release's | No. A job of 0.2.0 was resumed by 0.3.0, and dropped the allocator's code and constants. They came back unchanged, though the file had changed: a mapping has its own copy, which checkpoints hold |
| `MADV_DONTNEED` zeroes locked pages | Real. [Open](../bugs/locked-pages-can-be-discarded.md) |
| `mremap` will not grow a `MAP_NORESERVE` mapping to 1 TiB | Real. [Open](../bugs/unreserved-mapping-cannot-grow.md) |
| Adoption drops `no_new_privs` and niceness | The first was real. [Fixed](../bugs/adopt-drops-no-new-privs.md). Niceness was not tried: every job is documented to have zero |
| `jobs --remove-older-than` judges all ages before it removes any | True by reading, and not reproduced. Each age is now read again just before its removal. That has no case |
