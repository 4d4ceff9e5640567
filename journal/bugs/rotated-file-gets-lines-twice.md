# `rotated-file-gets-lines-twice`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job appends a, b and c to a file that it keeps open, with a checkpoint after a. After b, the file is rotated to records.1, as logrotate does. A worker is killed. records.1 keeps b, which should have been undone, and a new records gets all three. So a and b are there twice. Status 0, and no warning.

**Cause.** crates/rollback/src/restore/survey.rs:161 looks for a file only at the job's own names. One that others have renamed passes for deleted, and is built again. Read; the outcome fits it.

**Fix.** A file that the job appends to is looked for in its old directory by its inode, and goes back under its new name. The same command still builds it under the old one.

**Test.** `tests/bugs/cases/rotated-file-gets-lines-twice`.
