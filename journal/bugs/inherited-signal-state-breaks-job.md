# inherited-signal-state-breaks-job

**Showed.** With `SIGCHLD` ignored the launcher panicked, with signals blocked the workers died, and an ignored `SIGPIPE` was not passed on.

**Cause.** Nothing reset what our processes inherited, and Rust's start-up hid the state of `SIGPIPE`.

**Fix.** The ignored signals are noted before `main`. `main` notes the mask, clears it and resets `SIGCHLD`. The program starts with what was noted.

**Test.** `tests/bugs/cases/inherited-signal-state-breaks-job`.
