# `signal-in-a-pid-namespace-hits-a-forked-child`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A program forks a helper. After a stop and a resume it runs a command under `unshare --pid`, which ends one of its own processes. That has, in its namespace, the helper's old number. The helper is killed, the command's process lives on, and the status is 0. Both numbers are small in a container.

**Cause.** crates/origin/src/files/observed.rs:68 gives a traced command's pid to `signal_by_old_pid` (crates/origin/src/process/placeholder/keeping.rs:81), without asking in which namespace it was meant. Read, and the control confirms it.

**Fix.** A command's pid is taken for one of the job's only if the command is in the launcher's pid namespace.

**Test.** `tests/bugs/cases/signal-in-a-pid-namespace-hits-a-forked-child`.
