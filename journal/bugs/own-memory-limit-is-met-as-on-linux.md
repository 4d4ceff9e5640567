# `own-memory-limit-is-met-as-on-linux`

**Found by** the model that mended [`own-memory-limit-is-not-enforced`](own-memory-limit-is-not-enforced.md), among its neighbours.

**Showed.** Neither `mmap`, `mremap` nor `mprotect` was refused at a limit that the program had set.

**Cause.** Nothing counted against those limits.

**Fix.** That of the bug above, with its cost.

**Test.** `tests/bugs/cases/own-memory-limit-is-met-as-on-linux`, which also has programs that fit, and must go on.
