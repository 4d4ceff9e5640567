# `ending-a-command-under-timeout-halts-the-job`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** REGRESSION. The program peeks at `timeout 100 gzip -dc`, works past a checkpoint, sends SIGTERM, waits, and ignores the status. It finished at 10ef0cda. Now the job halts, with no failure, and speaks of a SIGPIPE though no pipe was closed. So it does for SIGQUIT to a plain `gzip`.

**Cause.** tasks/src/ran_ahead.rs `signal_as_if_running` marks it abandoned with no known ending, and `as_if_cut_short` halts. A cousin of `peek-at-zgrep-halts-the-job`. Only read.

**Open.** What a handler does is [tried on a copy](../linux/commands-that-run-ahead.md) only for a writer. `timeout`'s passes the signal on to its child and waits for that, so both would have to be copied, with their pids. As for [a script](peek-at-zgrep-halts-the-job.md), no fix is left short of a new feature. Whether SIGQUIT leaves a core, which shows in the status, cannot be known either. `--rerun-children` goes on.

**Test.** `tests/bugs/cases/ending-a-command-under-timeout-halts-the-job`.
