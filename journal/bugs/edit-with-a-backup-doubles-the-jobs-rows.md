# `edit-with-a-backup-doubles-the-jobs-rows`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The job appends a, b and c to a table by name, with a checkpoint after a. After b the user mends the header with `sed -i.bak`, which renames the old file, as Emacs does too. A worker is killed. The rollback cuts table.bak and leaves table, which gets b twice. Status 0, and no warning. Before 8f31c0c5 the table was right, and the edit was set aside with a warning. With AWAY=1 a stopped job's open output is renamed to table.bak and copied back. `resume` writes the rest to the backup, and the table stays short. The advice of several halts, "move it away, and the job goes on with its own version", no longer works within the directory: the file is followed.

**Cause.** crates/rollback/src/restore/rotated.rs:34 follows the inode, and drops the job's name from the plan whatever is there. Read; the outcome fits it.

**Fix.** A renamed file is followed only if it begins as the checkpoint's does, and its old name is free, empty, or a file that the job first met empty.

**Test.** `tests/bugs/cases/edit-with-a-backup-doubles-the-jobs-rows`.
