# fork-then-exec-runs-out-of-memory

**Showed.** A child that closed every descriptor before `execve` had the whole heap copied, and the job ran out of memory.

**Cause.** It was separated by the clock alone.

**Fix.** Each higher descriptor that it closes puts the deadline off. If a copy would not fit, it has a minute more.

**Test.** `tests/bugs/cases/fork-then-exec-runs-out-of-memory`.

**Cost.** The program stands still for that long.
