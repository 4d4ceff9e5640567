# `join-brings-back-results-that-were-shipped`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** A shipper removes one finished result every 0.2 s. A node joins. Those that went while its checkpoint was saved are made again, so they are shipped twice. There is no failure and no warning, and the status is 0. drain does the same.

**Cause.** A change of nodes ran a whole restore, though the job had done nothing since the cut.

**Fix.** When the job has only paused, its closed files, its links and its directories are taken out of the plan (`restore/idle.rs`). They pass to the next epoch unseen, and the next cut finds what others have done to them.

**Test.** `tests/bugs/cases/join-brings-back-results-that-were-shipped`.
