# A rerun kept the end of an empty pipe

**Showed.** A job had found its piped input empty. The same command, now with data in the pipe, went on without it and exited 0.

**Cause.** Only bytes counted as having been read, and not the end.

**Fix.** Such a job goes on only if the new pipe ends empty too.

**Test.** `tests/bugs/cases/rerun-keeps-the-end-of-an-empty-pipe`.

**Cost.** It waits up to 10 s for that, and is refused otherwise. `resume` still goes on.
