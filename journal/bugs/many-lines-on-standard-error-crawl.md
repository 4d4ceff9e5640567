# `many-lines-on-standard-error-crawl`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION of 3497460b. A job with a directory prints 50,000 warnings, with `2>FILE`. That takes 24 s on a fast local disk, and took 1.3 s. At 5 ms a sync, a million lines take 80 minutes.

**Cause.** streams/errors.rs `Notes::save` syncs before each write, under a lock that all threads share. Read, and confirmed by the control.

**Open.** This is the cost of the fix for [`power-loss-repeats-standard-error`](power-loss-repeats-standard-error.md), which was a wrong answer, so that is kept. Nothing else was built. One synced note could cover a stretch of writes to come.

**Test.** `tests/bugs/cases/many-lines-on-standard-error-crawl`.
