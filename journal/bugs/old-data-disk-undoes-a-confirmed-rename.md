# `old-data-disk-undoes-a-confirmed-rename`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** A job renames table.new over table, which has the same length, and is stopped after a confirmed checkpoint. The data is then restored from a backup made before the job; its directory is untouched. `resume` should redo the rename or halt. It takes the old table for the new one, and exits 0. table.new stays beside it.

**Cause.** A file that the job has only moved is not in the checkpoint. `by_looks` (crates/rollback/src/restore/survey.rs:136) takes any file at its name for it, and crates/rollback/src/restore/content.rs:137 compares only the length. Confirmed by the fix.

**Fix.** A file that no checkpoint holds, and that is no input, must have its inode or its time. Otherwise a new launcher halts before any change.

**Cost.** A copy that has lost its time needs `--keep-new-files`.

**Test.** `tests/bugs/cases/old-data-disk-undoes-a-confirmed-rename`.
