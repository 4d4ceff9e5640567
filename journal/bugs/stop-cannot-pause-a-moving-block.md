# `stop-cannot-pause-a-moving-block`

**Found by** a review of the fix for [a stop that waited](realloc-of-a-large-block-holds-up-a-stop.md).

**Showed.** That case never resumes its job, so nothing checked a block that was saved half moved. Before the fix the stop simply waits.

**Cause and fix.** Those of that page. This case stops the move, resumes it, kills a worker, and checks every word, with a timer running throughout.

**Test.** `tests/bugs/cases/stop-cannot-pause-a-moving-block`.
