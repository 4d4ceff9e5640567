# A child of `vfork` held up the end of a job that had forked

**Showed.** A program with a forked child exited while the child of a `posix_spawn` waited to open a named pipe. The job never ended.

**Cause.** A job that waits for its orphans first waits for the program's threads. [The children that those play](vfork-child-holds-up-mapped-jobs-end.md)
were killed only if there were no orphans.

**Fix.** The program's own children of `vfork` are killed in both cases. Those of the orphans are spared.

**Test.** `tests/bugs/cases/vfork-child-holds-up-forking-jobs-end`.
