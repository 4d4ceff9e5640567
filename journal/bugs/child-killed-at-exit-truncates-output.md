# child-killed-at-exit-truncates-output

**Showed.** A program wrote to `popen("gzip")` and returned without `pclose`. The result was cut short, with status 0.

**Cause.** Children were killed at the program's end, before its descriptors were closed.

**Fix.** The descriptors are closed first. The job then [waits for all descendants](started-program-outlives-the-job.md).

**Test.** `tests/bugs/cases/child-killed-at-exit-truncates-output`.

**Cost.** A program that leaves a daemon ends later. Children no longer have `SIGKILL` as their death signal: a reaper process does that work.
