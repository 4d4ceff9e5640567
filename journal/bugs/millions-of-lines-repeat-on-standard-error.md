# `millions-of-lines-repeat-on-standard-error`

**Found by** the author of the rule, who left it in the manual with no case.

**Showed.** Of 2,000,000 lines on a pipe, 548,998 came twice after a recovery, with a warning.

**Cause.** The lines were kept in memory, up to a bound.

**Fix.** They are kept on the job's disk: see [the rule](../failures/standard-error.md).

**Test.** `tests/bugs/cases/millions-of-lines-repeat-on-standard-error`.
