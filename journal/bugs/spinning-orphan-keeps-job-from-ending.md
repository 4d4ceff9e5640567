# spinning-orphan-keeps-job-from-ending

**Showed.** A forked child that computed for ever after the program's end kept the job from ending.

**Cause.** A child was waited for without limit while it worked.

**Fix.** [The wait has a limit](started-program-outlives-the-job.md): 10 minutes after status 0, which then becomes 125, and 15 s after any other.

**Test.** `tests/bugs/cases/spinning-orphan-keeps-job-from-ending`, and the unit test in `crates/tasks/src/patience.rs`.

**Cost.** A child that needs longer is killed, with a warning.
