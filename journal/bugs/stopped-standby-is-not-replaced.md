# `stopped-standby-is-not-replaced`

**Found by** the model that fixed [`orderly-restart-of-the-standbys-node-stops-the-job`](orderly-restart-of-the-standbys-node-stops-the-job.md). It guards that fix, and no build had the bug.

**Showed.** Nothing. A job whose user stops its standby must stay stopped.

**Cause.** Both come as `SIGTERM`.

**Fix.** The job is passed on only if a daemon got that signal too.

**Cost.** None.

**Test.** `tests/bugs/cases/stopped-standby-is-not-replaced`.
