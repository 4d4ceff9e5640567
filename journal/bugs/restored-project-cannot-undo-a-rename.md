# `restored-project-cannot-undo-a-rename`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** After its checkpoint a job renames an older file, and its launcher is killed. The whole project, with the job's directory, is packed with plain `tar` and unpacked at the same path. `resume --trust-copy` should go on. It halts with "restoring reads: it is missing", though the file is there, at the name that the job gave it. Nothing tells the user that name.

**Cause.** The log does not say where a file went. `by_looks` (crates/rollback/src/restore/survey.rs:134) seeks it by length and by time to the nanosecond, and tar keeps whole seconds. Read, and the control confirms it. A renamed directory was seen to halt so with exact times too, probably since two of its files had one length and time.

**Fix.** A moved file is also known by its time cut to whole seconds. Two moved files of one length and second still halt the job.

**Cost.** None.

**Test.** `tests/bugs/cases/restored-project-cannot-undo-a-rename`.
