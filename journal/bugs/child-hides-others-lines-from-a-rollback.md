# `child-hides-others-lines-from-a-rollback`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** With --rerun-children, the job writes a header to results, takes a checkpoint, and starts a command that touches no file. Another process appends a line. A worker is killed. The line is in no file, there is no warning, and the status is 0. The documents say that another's write cannot be told from a child's, but not that it is then destroyed.

**Cause.** crates/rollback/src/restore/others.rs:70 drops all imprints once a child has run, and Imprint::Unknown fits any file, so judge_written says GoesBack. crates/rollback/src/tracker/others.rs:149 likewise stops logging others' writes. Read; the outcome fits it.

**Fix.** Files are watched after a child too. What a child or another process may have written is set aside before it goes back, and so is what the job cuts from an older file.

**Test.** `tests/bugs/cases/child-hides-others-lines-from-a-rollback`.

**Cost.** A rollback copies what a child had written to one of the job's files into the job's directory.
