# `signal-for-own-group-is-refused`

**Found by** a model that fixed the bugs of processes.

**Showed.** `kill(0, SIGTERM)` and `getpgid` of a child failed with a warning, so cancelled children ran on.

**Cause.** Both were refused.

**Fix.** `getpgid` and `getsid` answer for any process. A signal for the program's own group reaches the job's processes in it.

**Cost.** It reaches none outside the job, which is named: the program is in its caller's group even if it has asked to lead one.

**Test.** `tests/bugs/cases/signal-for-own-group-is-refused`.
