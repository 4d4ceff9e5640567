# `restored-project-swaps-renamed-files`

**Found by** a model that tested the promises under disk faults and wrote none of the code.

**Showed.** after its checkpoint a job renames four older files of one length and time, and its launcher is killed. The project, with the job's directory, is packed with exact times, removed, and unpacked at the same path. ext4 deals the same inode numbers out in another order. `resume --trust-copy` moves each file back to the name of the one that had its number. The job ends with 0 and no warning, and the samples have each other's bytes.

**Cause.** hostfs's `are_of` takes a number and a time of modification for proof, though the times of birth differ. Where there are none, as on NFS, it takes the number alone. `by_identity` (rollback/src/restore/survey.rs:124) then seeks that number among all of the plan's names. Read, and the control confirms it.

**Fix.** A new launcher finds a file that the job has moved by its number only if the time of birth agrees too. Where there is none, the number counts unless `--trust-copy` is given. Otherwise the file is sought by its length and time, which must be unique, or comes back from the undo directory's copy (`restore/survey.rs`).

**Cost.** In a copy, a job halts if it had moved files of over 1 MiB that have one length and time, until they are moved back.

**Test.** `tests/bugs/cases/restored-project-swaps-renamed-files`.
