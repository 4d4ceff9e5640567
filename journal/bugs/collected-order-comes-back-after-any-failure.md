# `collected-order-comes-back-after-any-failure`

**Found by** the model that fixed [`collected-order-that-the-job-has-just-moved-loses-the-job`](collected-order-that-the-job-has-just-moved-loses-the-job.md), whose page has the cause, the fix and the cost.

**Showed.** The same halt after a lost launcher. The case also checks each order's content and mode, and a second failure.

**Test.** `tests/bugs/cases/collected-order-comes-back-after-any-failure`.
