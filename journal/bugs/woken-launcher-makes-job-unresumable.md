# A launcher that woke late made the job impossible to resume

**Showed.** After it had woken and halted, `resume` called the undo log out of date.

**Cause.** It went on reporting after it had been deposed, and its old revision replaced its successor's in the undo directory.

**Fix.** Each launcher stamps a file of its own, and the highest counts. One that is deposed stops reporting.

**Test.** `tests/bugs/cases/woken-launcher-makes-job-unresumable`.
