# A child that was let go kept signals blocked

**Showed.** A script waited in `read` while its child ran `su` or a debugger, or a daemon waited there when the job ended. From then on it had `SIGCHLD`, and all that it ignored, blocked. So had all that it started.

**Cause.** The observer blocks ignored signals during such calls, and was killed before it had unblocked them.

**Fix.** It now restores each mask before it ends (`sys/child/observer.rs`). It waits for the call to end. Only for a debugger, or once the launcher has gone, does it interrupt the call, as `SIGSTOP` and `SIGCONT` would.

**Test.** `tests/bugs/cases/child-that-is-let-go-keeps-signals-blocked`.
