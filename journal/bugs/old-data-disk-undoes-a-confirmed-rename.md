# `old-data-disk-undoes-a-confirmed-rename`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** A job renames table.new over table, which has the same length, and is stopped after a confirmed checkpoint. The data is then restored from a backup made before the job; its directory is untouched. `resume` should redo the rename or halt. It takes the old table for the new one, and exits 0. table.new stays beside it.

**Cause.** A file that the job has only moved is not in the checkpoint. `by_looks` (crates/rollback/src/restore/survey.rs:136) takes any file at its name for it, and crates/rollback/src/restore/content.rs:137 compares only the length. Read, and the outcome fits.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/old-data-disk-undoes-a-confirmed-rename`.
