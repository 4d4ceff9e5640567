# `process-limit-halts-the-job`

**Showed.** the program of commands-thread-cannot-start starts commands until that fails, and ends well natively. Here the job halts, with advice to raise the limit.

**Cause.** the launcher's own threads count against the same limit, and it cannot do without most of them (`start_thread` in crates/origin/src/lib.rs).

**Tried.** only a command's second thread was made optional.

**Fix.** A fork fails with `EAGAIN` while there is still room for 24 threads of our own. The user's threads are counted only if the whole machine has more than the limit.

**Test.** `tests/bugs/cases/process-limit-halts-the-job`.

**Cost.** A program gets a few commands fewer. On a machine with more threads than `ulimit -u`, each fork looks through `/proc`.
