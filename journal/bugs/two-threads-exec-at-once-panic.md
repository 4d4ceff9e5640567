# two-threads-exec-at-once-panic

**Showed.** After a recovery, four threads of a forked child called `execve` at once, and the launcher panicked.

**Cause.** Each reserved a process of its own.

**Fix.** They share one, and take turns at it. The losers end with the old program.

**Test.** `tests/bugs/cases/two-threads-exec-at-once-panic`.
