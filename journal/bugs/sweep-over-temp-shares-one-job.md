# A sweep over `TEMP` shared one job

**Showed.** A job with `TEMP=300` was stopped, and the same command with `TEMP=310` gave its answer. So it did for `HOST=mouse` and `WINDOW=50`.

**Cause.** Those names, and `ENVIRONMENT`, were listed as saying only where a command was given.

**Fix.** They are passed over only if `TEMP` is a path, `HOST` is a machine that another variable names, `WINDOW` comes with screen's `STY`, and `ENVIRONMENT` is Slurm's `BATCH`.

**Test.** `tests/bugs/cases/sweep-over-temp-shares-one-job`.

**Cost.** The same command is refused from another machine, if the shell there exports that and not `HOSTNAME`, [except at a requeue](requeue-is-refused-for-its-host.md). `tessellate resume` goes on.
