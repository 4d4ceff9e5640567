# forked-child-killed-at-exit

**Showed.** A forked child that was still writing the result was killed at the program's end, and the status was 0.

**Cause.** The job ended with the program.

**Fix.** The program's threads go, its files are closed, and its children become orphans. The job ends when they have, or [when they have used under 5% of a core for 35 s](idle-forked-child-is-killed-at-exit.md).

**Test.** `tests/bugs/cases/forked-child-killed-at-exit`.

**Cost.** A job with an idle forked child ends 35 s later. One with a child that spins for ever [ends at a limit](spinning-orphan-keeps-job-from-ending.md).
