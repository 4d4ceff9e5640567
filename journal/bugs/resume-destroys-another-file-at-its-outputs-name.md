# `resume-destroys-another-file-at-its-outputs-name`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** A job is stopped. Its output is renamed, as by a rotation, and another process writes a new file of that name. resume >>out overwrites that file. Its content is nowhere, there is no warning, and the status is 0. The same command does so too. An editor's save by rename loses its changes likewise, but for what lies beyond the old length.

**Cause.** crates/rollback/src/restore/given.rs:277 (is_same) takes whatever has the name for the job's file, and line 175 fills it in place. It is no survivor, so nothing judges or spares it. Read; the outcome fits it.

**Fix.** Another inode at the output's name is refused unless it is empty or begins with the checkpoint's bytes. With `--keep-new-files`, or under the same command, whose script may have made it, its content is set aside.

**Test.** `tests/bugs/cases/resume-destroys-another-file-at-its-outputs-name`.
