# `blocking-wait-sees-a-script-end-early`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** A checkpoint lets a script finish. A thread's blocking `wait` then returns with megabytes unread. On Linux it blocks until they are read.

**Cause.** A script may have left its writer in the background. If its end were withheld from such a `wait`, the job might hang.

**Fix.** The tracer finds out whether the script waits for its writer, by [one rule](../linux/commands-that-run-ahead.md). If it does, its end is withheld from every `wait`.

**Cost.** Where that stays in doubt, a blocking `wait` in a program with other threads now halts the job after ten minutes with nothing read, as a poll did. `tests/bugs/cases/doubt-over-a-command-halts-the-job` shows it.

**Test.** `tests/bugs/cases/blocking-wait-sees-a-script-end-early`.
