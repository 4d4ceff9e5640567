# `job-compacts-anothers-history-in-etcd`

**Found by** the model that fixed `record-fills-etcd-in-the-end`, as a risk of that fix.

**Showed.** Never. A job could have destroyed the history of others' keys.

**Cause.** A compaction takes that of every key.

**Fix.** There is none unless all keys are records.

**Test.** `tests/bugs/cases/job-compacts-anothers-history-in-etcd`.
