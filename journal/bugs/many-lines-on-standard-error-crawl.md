# `many-lines-on-standard-error-crawl`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION of 3497460b. A job with a directory prints 50,000 warnings, with `2>FILE`. That takes 24 s on a fast local disk, and took 1.3 s. At 5 ms a sync, a million lines take 80 minutes.

**Cause.** streams/errors.rs `Notes::save` syncs before each write, under a lock that all threads share. Read, and confirmed by the control.

**Fix.** Only the first note after each cut is synced: see [the rule](../failures/standard-error.md). A run with 2,000 lines makes 62 syncs in all, and made 2,126.

**Test.** `tests/bugs/cases/many-lines-on-standard-error-crawl`.
