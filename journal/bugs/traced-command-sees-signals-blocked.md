# traced-command-sees-signals-blocked

**Showed.** A traced command read `SigBlk` from `/proc/self/status`, and found `SIGCHLD` and others there.

**Cause.** The tracer blocks ignored signals during each `read`, so that they do not cut it short.

**Fix.** It does not for a file in `/proc`. That costs the tracer one more call for each `read`. Another process can still see the longer mask of one that waits.

**Test.** `tests/bugs/cases/traced-command-sees-signals-blocked`.
