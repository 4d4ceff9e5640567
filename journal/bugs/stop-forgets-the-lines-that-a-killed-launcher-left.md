# `stop-forgets-the-lines-that-a-killed-launcher-left`

**Found by** a model that reviewed the first fix of [`rollback-blanks-a-twins-standard-error`](rollback-blanks-a-twins-standard-error.md). No release had it.

**Showed.** With `2>>err`, a launcher is killed, and the next is stopped before it has come to all the undone lines. A third gave the rest again.

**Cause.** The stop's commit discarded the first launcher's notes. Nor did lines that were left out seal the copy.

**Fix.** Each cut notes what is still owed, and seals the copy: see [the rule](../failures/standard-error.md).

**Test.** `tests/bugs/cases/stop-forgets-the-lines-that-a-killed-launcher-left`.
