# A rollback that failed destroyed the user's files

**Showed.** A program renamed a directory. The rollback failed half way, with the user's files only in the undo directory, and `remove`
deleted them.

**Cause.** A rename was undone by deleting the new tree and linking a new one from kept links.

**Fix.** Directories are found by their inodes and moved back, before anything is removed (`undo/restore/directories.rs`). A file that was
moved is found likewise, and goes back by renames. It has a name among the user's at every step, and nothing of it is kept.

**Test.** `tests/bugs/cases/failed-rollback-destroys-users-files`, and the origin's random model, which cuts restores short.

**Cost.** The log's format changed. If a child deletes a file that the job has moved, and `--rerun-children` was not given from the start,
going back past that halts. With the option, such files are copied before a child starts.
