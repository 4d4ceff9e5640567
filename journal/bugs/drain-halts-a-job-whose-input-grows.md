# `drain-halts-a-job-whose-input-grows`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The job reads the first line of a log that another process keeps adding to, and closes it. Checkpoints succeed. Then a node is drained, by the command or by SIGTERM. Nothing has failed, but the healthy job halts with "the job's inputs are not as they were". `resume` is refused likewise, unless the other's log is cut back to a length that nobody is told.

**Cause.** crates/rollback/src/restore/inputs.rs:30. A change of members is checked as a recovery, and the log grows between its cut and its restore. No thread ran in between, so nothing is read twice, and the check guards nothing. `join` and taking a node back go the same way. Confirmed by the fix.

**Fix.** After a change of members, an input may differ if it is closed, or is still the same inode.

**Cost.** None.

**Test.** `tests/bugs/cases/drain-halts-a-job-whose-input-grows`.
