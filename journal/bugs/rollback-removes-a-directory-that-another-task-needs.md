# `rollback-removes-a-directory-that-another-task-needs`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** After its checkpoint the job makes results/. Another task's mkdir -p finds it, and that task opens it, as cd does. A worker of the job is killed. The directory is removed with no warning, and the job makes another. The other task can never write its result.

**Cause.** crates/rollback/src/restore/removal.rs:114 removes a new directory that holds only the job's files, whoever uses it. Read; the outcome fits it.

**Fix.** A new directory also stays if another process of this machine has it open or works in it.

**Test.** `tests/bugs/cases/rollback-removes-a-directory-that-another-task-needs`.
