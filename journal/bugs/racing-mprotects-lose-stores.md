# Two calls of `mprotect` lost stores to a shared mapping

**Showed.** Threads made one page of a shared mapping writable at once, and each stored to it. Two thirds of the stores were lost.

**Cause.** A mapping that gains the right to write is made afresh. `mprotect` looked at the rights before it had its turn, so the second call did that again.

**Fix.** It looks again in its turn.

**Test.** `tests/bugs/cases/racing-mprotects-lose-stores`.
