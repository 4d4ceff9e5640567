# `restore-makes-a-private-result-readable-again`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The job makes `results/part`, open to all under the usual umask, and a checkpoint follows. Its owner closes both with `chmod -R go-rwx`, and a second checkpoint is confirmed. After a drain, a killed worker, or a stop and `resume`, they are 755 and 644 again, with no warning. That is not the mode that they had at the checkpoint.

**Cause.** crates/rollback/src/tracker/cut.rs:210. A cut looks only at what the job itself has touched since the last, so the image keeps the old modes, and each restore applies them. rollback-undoes-what-others-did-before-the-checkpoint begins there too. Read; the outcome fits it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/restore-makes-a-private-result-readable-again`.
