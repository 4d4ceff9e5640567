# replayed-signals-are-merged

**Showed.** Two signals that were taken one after the other came back as one.

**Cause.** They were posted at the same instant.

**Fix.** A repeat waits until the one before has been taken, and as long after it as it first came, up to half a second. One that merged the first time is not repeated.

**Test.** `tests/bugs/cases/replayed-signals-are-merged`.
