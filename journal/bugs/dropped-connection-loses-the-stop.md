# A dropped connection lost a stop's checkpoint

**Showed.** One connection to a store was dropped during the last checkpoint, and the job stopped at the one before.

**Cause.** What the launcher writes to a store is not sent again after a drop, and a stop made one attempt.

**Fix.** Any checkpoint that fails for a dropped connection is taken again, up to three times.

**Test.** `tests/bugs/cases/dropped-connection-loses-the-stop`.
