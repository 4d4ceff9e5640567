# `afresh-takes-the-jobs-own-write-for-new-input`

**Found by** a test of the operator's tools.

**Showed.** A job reads a file that was staged by a hard link, has a confirmed checkpoint, and then updates that file by its other name. Its launcher is killed. Nobody else has touched anything. The same command with --afresh-if-changed should undo the write and go on, as it does without that option. It says that the input "has changed", discards the checkpoint and the undo log, and starts afresh on the job's own half-done work. It gives 0, and the update has been applied twice. The input's first bytes are gone.

**Cause.** crates/rollback/src/restore/inputs.rs:292 (`renewed_input`) excuses only the exact names in the undo log, and runs before anything is undone. It does not ask which file the log has by its inode, nor look at directories above a name that a child has changed. Read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/afresh-takes-the-jobs-own-write-for-new-input`.
