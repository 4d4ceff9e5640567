# `rollback-undoes-what-others-did-before-the-checkpoint`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The job writes `outbox/order` and `report`, and a checkpoint follows. Another process corrects the report and takes the order away. The job waits until it sees that the order is gone. Then a second checkpoint is confirmed, and a worker is killed. The files go back to the FIRST checkpoint, and the memory to the second. The order is there again, to be paid twice, and the job, which saw it go, sees it. The corrected report is lost. Status 0, and no warning.

**Cause.** crates/rollback/src/tracker/cut.rs:210 and crates/rollback/src/file/mod.rs:114. A file that the job has not touched since a commit is "settled", and no later cut looks at it or its name. So every later image has it as the job left it, however long ago. Confirmed by the fix.

**Fix.** Each cut looks at every name that the job has touched.

**Cost.** A few calls for each such name while threads are stopped.

**Test.** `tests/bugs/cases/rollback-undoes-what-others-did-before-the-checkpoint`.
