# `restore-makes-a-private-result-readable-again`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The job makes `results/part`, open to all under the usual umask, and a checkpoint follows. Its owner closes both with `chmod -R go-rwx`, and a second checkpoint is confirmed. After a drain, a killed worker, or a stop and `resume`, they are 755 and 644 again, with no warning. That is not the mode that they had at the checkpoint.

**Cause.** crates/rollback/src/tracker/cut.rs:210. A cut looks only at what the job itself has touched since the last, so the image keeps the old modes, and each restore applies them. rollback-undoes-what-others-did-before-the-checkpoint begins there too. Confirmed by the fix.

**Fix.** Each cut looks at every name. A restore keeps the mode, owner and ACL that a file or directory has now, unless the log shows that the job has set them since the cut.

**Cost.** None.

**Test.** `tests/bugs/cases/restore-makes-a-private-result-readable-again`.
