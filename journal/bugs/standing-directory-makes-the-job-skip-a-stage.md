# `standing-directory-makes-the-job-skip-a-stage`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** After its checkpoint the program does each sample whose directory is not there yet. Something else leaves a file in the new directory, as a file browser or an editor does. A worker is killed. The rollback removes the job's result and leaves the directory, so the program takes the sample for done. Status 0, no warning, and no result. Before 8f31c0c5 the directory was set aside, and the answer was right. A program that refuses an output directory that exists fails instead, and one that looks for the first free run-N picks another.

**Cause.** crates/rollback/src/restore/removal.rs:119 leaves it standing, and only `mkdir` is told otherwise (origin/src/files/changes.rs:257). `stat`, `access`, `open` and listings see it. Read; the outcome fits it.

**Fix.** The program does not see such a directory, or anything in it, until it has made it again.

**Test.** `tests/bugs/cases/standing-directory-makes-the-job-skip-a-stage`.
