# `remove-discards-a-paused-job`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A launcher with a confirmed checkpoint is paused by SIGSTOP, as a scheduler suspends a job. `remove` on the same machine should be refused, as it is without the pause. It waits 6 s, discards everything and gives 0, with no warning. The launcher wakes and halts, and nothing can go on.

**Cause.** crates/launcher/src/remove.rs:37 takes a silent record for a vacant one. It does not look whether the holder's process is still there. Read, and the control confirms it.

**Fix.** `remove` is refused while anything listens on the job's control socket, as a paused or frozen launcher does. The holder's pid was rejected as a test, since another process may have it by then. For another machine, see `remove-discards-a-job-that-is-paused-elsewhere`.

**Test.** `tests/bugs/cases/remove-discards-a-paused-job`.

**Cost.** A paused launcher must be killed before its job is removed.
