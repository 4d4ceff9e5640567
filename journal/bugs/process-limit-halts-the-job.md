# `process-limit-halts-the-job`

**Showed.** the program of commands-thread-cannot-start starts commands until that fails, and ends well natively. Here the job halts, with advice to raise the limit.

**Cause.** the launcher's own threads count against the same limit, and it cannot do without most of them (`start_thread` in crates/origin/src/lib.rs).

**Tried.** only a command's second thread was made optional.

**Open.** A fix is left to try.

**Test.** `tests/bugs/cases/process-limit-halts-the-job`.
