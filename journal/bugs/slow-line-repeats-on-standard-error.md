# `slow-line-repeats-on-standard-error`

**Found by** the author of the rule, who left it in the manual with no case.

**Showed.** After a recovery, `reads=` and later `100` came again on a pipe.

**Cause.** The start of an owed line was written after 1 s, and at each cut.

**Fix.** It is held until the program has said as many lines as the undone attempt, and a checkpoint saves it: see [the rule](../failures/standard-error.md).

**Test.** `tests/bugs/cases/slow-line-repeats-on-standard-error`.
