# `rollback-moves-other-tasks-results-away`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** Each task of an array does mkdir -p results, and writes its own file there. The job happens to be first. Another task writes results/2, and ends with 0. A worker of the job is killed. The whole directory is renamed, and the job makes a new one. Every status is 0, but results/* lacks the other task's result. One warning is in the job's log.

**Cause.** crates/rollback/src/restore/removal.rs:115 sets aside a new directory that holds others' files. Read; the outcome fits it.

**Fix.** A directory of the job's making stays if others' files are in it and no child has run. The program's repeated `mkdir` succeeds once, also after later checkpoints.

**Test.** `tests/bugs/cases/rollback-moves-other-tasks-results-away`.
