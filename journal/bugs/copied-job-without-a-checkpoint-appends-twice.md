# `copied-job-without-a-checkpoint-appends-twice`

**Found by** a model that tested backups and upgrades, and wrote none of the code.

**Showed.** A job appends to an older file, and its launcher is killed before the first checkpoint. The whole project, job directory and all, is then moved by `cp -a`, as to a new disk or through a backup. `resume --trust-copy` keeps the job's first line, appends it again, and gives 0. The true original is set aside as "not made by the job". So it goes for a database, a mapped file, or a file that is edited in place, emptied or replaced. 0.2.0 gets it right.

**Cause.** `leave_names_to_others` (crates/rollback/src/restore/others.rs) takes any other inode at the name for a new input, if the program `begins_anew`. It does so for `resume` too, and although the length and time are those that the job left. Read, and the control fits. By reading, a file system whose inode numbers differ between machines or mounts does the same.

**Fix.** Another inode is no new input under `--trust-copy`, or if it has the length and time with which the job left a file (`has_anothers_version`). The name goes back, and what had it is set aside.

**Test.** `tests/bugs/cases/copied-job-without-a-checkpoint-appends-twice`.
