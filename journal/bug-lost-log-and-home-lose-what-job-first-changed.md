# lost-log-and-home-lose-what-job-first-changed

**Showed.** After a checkpoint the job first changed an older file. Then its undo log and the spare were both lost. `resume` warned, and made the change twice.

**Cause.** A missing spare looked the same whether it had been lost or had never been needed.

**Fix.** Before the first such change after a cut, the stores that hold the checkpoint note that cut in their ledgers. A `resume` that has no log, and no spare for that cut, halts before it
changes a file. It cannot go on rightly, since the old content was in those two places alone. Other jobs go on as before, also with `--from-copies`.
One store that has heard and can be reached is enough. The job does not wait for more, so if none is left, there is only the warning: `change-that-no-store-heard-of-is-made-twice`, which is open.

**Test.** `tests/bugs/cases/lost-log-and-home-lose-what-job-first-changed`. It asked for status 0 before, and now asks for the halt.

**Cost.** A call and a sync at each store, at most once for each checkpoint, for which that change waits. A silent store holds it up for 2 s or so. The ledger and the stores' protocol
have one more entry each. The halt cannot name the file, and comes also if the spare had given way or could not be written, or a rollback has removed it (`lost-log-halts-for-a-change-that-was-undone`, which is open).
