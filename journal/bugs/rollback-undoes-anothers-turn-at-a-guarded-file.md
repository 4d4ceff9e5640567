# `rollback-undoes-anothers-turn-at-a-guarded-file`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job holds a lock file at its checkpoint. It rewrites a total, and lets go. Another process takes the lock and adds 1000. A worker is killed. The job does not halt: the other's turn is undone, and the total ends as 101, not 1101. Status 0, with a warning that raw blocks are in the job's directory.

**Cause.** crates/rollback/src/restore/others.rs:170 looks only at files that stay. One that both have written goes back, and wanted.rs:109 calls it an output because the job emptied it. Read; the outcome fits it.

**Fix.** If the job has had a guarding lock since its checkpoint, a rollback halts before it undoes what others wrote over a file or put in its place.

**Test.** `tests/bugs/cases/rollback-undoes-anothers-turn-at-a-guarded-file`.

**Cost.** That halt. `resume --keep-new-files` says that the lock does not guard the file.
