# Review of the fixes to children and signals

**Tried.** Twenty-one ordinary programs with children, each run natively, at 13fc655 and with the fixes: shell pipelines, background jobs, job control, process substitution, traps, watchdogs,
`make -j`, Perl's pipes, and Python's `subprocess`, `asyncio`, `concurrent.futures` and `multiprocessing`. Also a second job in the directory of one that had left a daemon.
That daemon is spared, since the mark comes from the job's random id.

**Broke, and is fixed.** All four were worse than at 13fc655:
[a semaphore that a child held](../bugs/childs-hold-on-semaphore-never-ends.md), [an idle loop in the background](../bugs/idle-loop-keeps-job-from-ending.md),
[a daemon with piped input](../bugs/daemon-with-piped-input-keeps-job-from-ending.md) and [a signal by a pid from a file](../bugs/signal-for-program-kills-subshell.md).
An older one is fixed too: [a wait for a lock went on with another file](../bugs/restarted-lock-uses-another-file.md).

**Broke, and is open.** `spinning-orphan-keeps-job-from-ending` and `unhandled-signal-for-program-kills-subshell` are the price of fixes: at 13fc655 every orphan was killed,
and every signal went to the program. `restarted-sendfile-uses-another-file` and `forked-child-cannot-be-signalled-after-resume` are what the fixes did not reach.
In a child, `ulimit -x unlimited` now fails.

**Changed tests.** The bodies of the original cases are unchanged. Two Rust tests only follow new signatures, and one of `execve` now waits for the doomed threads.

## The fixes that came of this review

**Held.** A program that was left behind read 3 MB of piped input rightly after the job's end. A loop around `sleep 1` let the job end after 31 s. A lock goes with its file
after a signal has interrupted the wait for it, with and without `SA_RESTART`.

**Open.** A loop around `sleep .1` and `date` counts as work, so the job does not end, as in `spinning-orphan-keeps-job-from-ending`. Four known gaps now have cases:
`semaphore-is-not-shared-with-started-program`, `signal-for-subshell-kills-program`, `forked-child-compare-and-swap-starves` and `forks-use-up-a-nodes-lower-limit`.

## The last fixes

**Broke, and open.** [So that a job that has forked can end](../bugs/vfork-child-holds-up-forking-jobs-end.md), a child of `vfork` is killed even if it would soon have gone on: `exit-kills-child-that-is-being-started`.
13fc655 kills it too. No fix has been tried.

## Spools, and placeholders that are parents

**Held.** With checkpoints every 200 ms and commands followed by `ptrace`: slow writers, `tail -f`, two pipes under `poll`, `asyncio`, a spooled pipe that is handed to a later command which outlives the program,
`make -j`, nested subshells, and a pool whose workers stop, continue and kill commands, also as a user who is not root. A command's status, error output and file came once across a recovery and a resume,
and a forked child saw its commands' stops and statuses after both.

**Broke.** [One read of a finished command's output was short](../bugs/read-of-a-finished-commands-output-is-short.md), which is fixed. `abandoned-command-runs-to-its-end` is open: it is the price of the spool.
A disk that others fill while a spooled command runs now halts the job, with the remedy, since the command may have lacked the room that the spool took.

**Changed tests.** The eleven cases that were closed or added for these fixes all fail at b3363f6, and the 27 original cases hold. `child-sees-launchers-high-descriptors` now accepts a halt, but only with status 125,
the remedy, and no name that led astray. What the halt does not catch is open as `child-makes-name-of-launchers-descriptor`.

## Tracing, and the end of a job

**Held.** Each was compared with a native run, in a job with a directory: `strace`, `strace -p` and `gdb` as commands, `unshare` and set-user-id programs, all also as a user who is not root. So did a command that makes itself undumpable,
`execve` from a thread, job control, 1,000 inherited descriptors, 20 queued real-time signals, and `recv`, `recvmsg`, `readv`, `sendmsg`, `writev`, `accept` and an `eventfd` whose descriptor was replaced while they waited.
Yama was only reasoned about: at scope 1 the placeholder names the launcher as its tracer, which covers the observer, and at 2 or 3 the job goes on untraced.

**Broke, and is fixed.** `started-program-outlives-the-job`, `grandchilds-signal-stops-the-job`, `traced-command-sees-signals-blocked`, `forked-child-cannot-be-stopped-by-command` and `no-checkpoint-while-reopened-pipe-is-fed`.

**Open.** `commands-rare-signal-misses-program`, and more kinds of pipe in `no-checkpoint-while-child-computes`. These have no case: `ps` shows a stopped, traced command as `t` and not `T`,
`/proc/$PPID/cwd` is the launcher's directory, and a limit on file locks that the program has lowered is replaced by the job's mark.

## The end of a job, again

**Broke, and is fixed.** Status 0 stood over any child that slept or waited without the signs that were looked for: [`idle-forked-child-is-killed-at-exit`](../bugs/idle-forked-child-is-killed-at-exit.md).
[A command that ran ahead and changed a file](../bugs/command-that-ran-ahead-halts-the-job.md) now halts the job.

**Weak spots.** After a status other than 0, children have only 15 s, even at work.
`scontrol`, `sinfo` and `munge` inherit the launcher's blocked signals. They wait for none, so the only effect is that `SIGTERM` does not cut them short.

## Ordinary use at the end of a job

**Held,** also as a user who is not root: Python's pools that fork or spawn, its manager, resource tracker and `subprocess`, Perl's forked workers, process substitution and `coproc`.
So did the first lines of `gzip -dc`, `pigz`, `tac` and a small `sort`, read around a checkpoint. 2,500 queued signals from commands, a forked child and strangers each came once and in order, also across a recovery.

**Broke, and is fixed.** [Watchdogs that wait for the program's end](../bugs/watchdog-misses-programs-end.md) gave 125, and so did a `sort` with scratch files whose pipe was closed unread.

**Weak spots.** `untraced-watchdog-misses-programs-end` is open, and a traced one that waits on a `pidfd` is no better off. A script that has killed its timer, `(sleep 100; kill $$) &`, ends 35 s late.
Python's `forkserver` fails, as it always has, since it passes descriptors over a socket. R was not tried.

**Changed tests.** `idle-childs-mapped-stores-are-lost` needs its `pause`, since a child that sleeps for 30 s is no longer killed. The other two ask more than before.

## The fix for watchdogs

**Held.** 300 commands at once. 2,000 in turn left no thread or descriptor behind. Commands die with a killed launcher, and see their parent alive after its thread's exit, a recovery and a drain. The excuse for `sort` hides no act of the command after it.

**Broke, and is fixed.** [An orphan's command was lost](../bugs/orphans-command-is-lost.md), and [a command at `ulimit -u` caused a panic](../bugs/commands-thread-cannot-start.md).

Since then an orphan's `system`, `popen` and second `execvp` work, as do 20 commands that start while the program ends. An orphan's command dies with a killed launcher.

**Weak spots.** At `ulimit -u` the job often halts with advice, where Linux gives `EAGAIN` (`process-limit-halts-the-job`). A command gets no death signal when only the thread that started it ends.

## Signals by a child's old pid

Held after a resume, as natively: a command's `SIGSTOP`, `SIGCONT`, `SIGWINCH` and `SIGKILL`, and signal 0 once the child has been waited for. So did the cases for watchdogs.

Broke, and fixed: [a launcher that had the old pid](../bugs/kill-of-program-hits-child-after-resume.md).

Weak, by reading: a command in a pid namespace of its own is taken to mean our pids. If another of the job's processes has the old pid, it gets the child's signal.

Changed test: `forked-child-cannot-be-signalled-after-resume` keeps its check, and adds a real signal. It sends that from the program if the old pid is in use, even by a zombie, and is then only as strict as it was.

## Tracing the children that outlive the program

This cured `untraced-watchdog-misses-programs-end`, and **was undone**. It seized only threads that were asleep, but one can wake between the look and the stop, which then cuts its `write` short.
A child with 30 threads that each slept for 8 ms and wrote 8 KiB to a pipe of 4 KiB got a short count in 1 job of 60, with status 0. Nothing closes that gap, and a status of 125 is the lesser harm.
`gzip`, `xz` and `sort` behind a slow pipe all finished whole, since they check their counts.
