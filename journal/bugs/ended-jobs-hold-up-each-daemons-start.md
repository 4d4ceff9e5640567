# Jobs that had ended held up each daemon's start

**Showed.** With 3,000 closed ledgers in a store, a daemon took 2.5 s to start on a fast disk. Each job leaves one in each mirror, so a slow disk would in time miss the launcher's limit.

**Cause.** A daemon synced every file of every job before it served.

**Fix.** It passes over closed ledgers, beside which there is no checkpoint to vouch for.

**Test.** `tests/bugs/cases/ended-jobs-hold-up-each-daemons-start`.
