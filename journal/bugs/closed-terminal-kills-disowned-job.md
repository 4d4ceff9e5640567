# A closed terminal killed a disowned job

**Showed.** A detached job died of SIGPIPE after its terminal was closed.

**Cause.** The terminal's `EIO` was taken for a pipe's missing reader.

**Fix.** The guest's pipe stays open. What the terminal could not show is kept in case the hang-up stops the job, and is discarded at the exit, or once there is more than a megabyte of it from earlier checkpoints.

**Test.** `tests/bugs/cases/closed-terminal-kills-disowned-job`.
