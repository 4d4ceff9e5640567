# `restored-project-swaps-a-stopped-jobs-directories`

**Found by** a model that tested the promises under disk faults and wrote none of the code.

**Showed.** on a network file system a job renames four older directories, and is stopped with a checkpoint, so there is nothing to undo. Its working directory is archived, removed, and later unpacked at the same path. The server deals the same inode numbers out in another order. A plain `resume` then moves each directory to the name of the one that had its number, and ends with 0 and no warning. The samples have each other's files. So it goes with directories that the job made. If a child wrote in those, the job halts, but only after it has swapped them.

**Cause.** `find_directories` (rollback/src/restore/directories.rs:168) seeks each directory by `are_of`, which takes the number alone where there is no time of birth. It does so even if the log shows no move since the cut. Read, and the control confirms it.

**Fix.** A directory is moved back only if the log has its name, a child has run or the log is lost, or its time of birth agrees (`restore/directories.rs`).

**Test.** `tests/bugs/cases/restored-project-swaps-a-stopped-jobs-directories`.
