# A child of `vfork` held up the job's end

**Showed.** A program with a file mapped for writing exited while the child of a `posix_spawn` waited to open a named pipe. The job never ended, and the
file lacked its stores.

**Cause.** [Such a job waits for all its threads](mapped-stores-lost-at-fatal-signal.md), and one that plays a child does not hear of the end.

**Fix.** Children that are still being played are killed, as they are when any other job ends.

**Test.** `tests/bugs/cases/vfork-child-holds-up-mapped-jobs-end`.
