# timers-on-one-signal-are-merged

**Showed.** Eight timers on `SIGALRM` gave one signal.

**Cause.** A standard signal merged with any that was pending.

**Fix.** A POSIX timer's signal never merges. Each timer has one at most.

**Test.** `tests/bugs/cases/timers-on-one-signal-are-merged`.
