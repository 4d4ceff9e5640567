# A `<` file that the program had closed was not checked

**Showed.** It was corrected after the stop, and the same command gave the old answer.

**Cause.** Such a file became an input only if a checkpoint found it open.

**Fix.** Files that are given open for reading are noted when the program starts.

**Test.** `tests/bugs/cases/rerun-ignores-change-to-redirected-input`.
