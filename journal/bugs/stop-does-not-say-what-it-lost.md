# A stop did not say that it had lost work

**Showed.** A stop whose checkpoint failed ended with the same line as one that had saved everything.

**Cause.** That line names only the last checkpoint.

**Fix.** Any stop without a checkpoint of its own says how many seconds of work are lost.
