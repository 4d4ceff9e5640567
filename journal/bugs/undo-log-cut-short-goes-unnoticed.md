# An undo log that had been cut short went unnoticed

**Showed.** With the log truncated, `resume` left a change in place, and the job made it again, with status 0.

**Cause.** A log without its end looks like one whose last write was torn.

**Fix.** Once a batch is synced and the fence still stands, the log's length is noted beside it. A shorter log halts the job. The note is not synced: it may lag, but
is never ahead.

**Test.** `tests/bugs/cases/undo-log-cut-short-goes-unnoticed`.

**Cost.** One more file for each generation, and one more write for each batch.
