# signal-to-forked-child-is-lost

**Showed.** `system("kill PID")` never reached a forked child.

**Cause.** Its placeholder blocked every signal, and nobody watched it.

**Fix.** The placeholder passes them on, and its death counts as `SIGKILL`. Those from outside the job are repeated after a rollback.

**Test.** `tests/bugs/cases/signal-to-forked-child-is-lost`.

**Cost.** A signal that could stop the job reaches a child a second late, and not at all if the job stops.
