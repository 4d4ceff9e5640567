# `rerun-takes-a-brief-part-for-a-wait`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** Before each part, a tool looks for an optional mask. Its parts hardly compute, and it is stopped. The mask is added, and the same command uses it for only the rest.

**Cause.** A thread that has only looked and slept is taken to be waiting, and the same command is promised to go on if its file has come.

**Before the fix.** This program makes the very calls of one that waits for both files, and prints a constant. They differ only in a register. So no rule can refuse the one and go on with the other.

**Fix.** By [the rule](../failures/all-as-it-was.md), only a name that the user has declared may come late.

**Test.** `tests/bugs/cases/rerun-takes-a-brief-part-for-a-wait`.
