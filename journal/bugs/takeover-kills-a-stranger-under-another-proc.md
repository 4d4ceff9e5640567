# takeover-kills-a-stranger-under-another-proc

**Showed.** In a PID namespace that kept the outer `/proc`, a takeover from a paused launcher killed another process, and then halted.

**Cause.** It found the launcher in `/proc`, and gave that number to `pidfd_open`, which counts in our own namespace.

**Fix.** The signal goes through the process's directory in `/proc`. The kernel refuses it if that process is outside our namespace. Our own number comes from `/proc` too.

**Test.** `tests/bugs/cases/takeover-kills-a-stranger-under-another-proc`.
