# `empty-etcd-makes-the-same-command-repeat-rows`

**Found by** a model that tested the standby, etcd and the promises, and wrote none of them.

**Showed.** the launcher is killed before the first checkpoint, and etcd comes back empty, as when both were on a machine that is replaced. The job's directory and undo log are whole. The same command neither undoes the rows that were added, nor is refused, nor warns. They come twice, and the status is 0.

**Cause.** `refuse_other_job` (crates/launcher/src/earlier.rs:228) lets an unfinished job that is not in the record pass if it has no checkpoint, though it has an undo log. Read, and confirmed by the run. By reading, so it is if a job with another directory has used the key meanwhile.

**Fix.** A directory's unfinished job that is not in the record also refuses a command if its undo log has anything.

**Test.** `tests/bugs/cases/empty-etcd-makes-the-same-command-repeat-rows`.

**Cost.** Such a directory needs `remove`.
