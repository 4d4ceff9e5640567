# `sigchld-overtakes-a-waiting-waitpid`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** The main thread has long been in `waitpid` for a command, and has a handler that reaps stray children. The command ends while another thread forks. Natively the wait gives its status. Here the handler takes it, and the wait fails with ECHILD, or EINTR without SA_RESTART. A migration does the same.

**Cause.** crates/linux/src/restart.rs (end_unfinished_call): the fork has wound the wait back, and a handler then runs without the call having been tried again, though its answer came first. Only read; the control fits.

**Fix.** As in [`ppoll-puts-a-signal-before-ready-data`](ppoll-puts-a-signal-before-ready-data.md): `wait4` and `waitid` get a last try too. A `read` does not. Its data stays for the next call.

**Test.** `tests/bugs/cases/sigchld-overtakes-a-waiting-waitpid`.
