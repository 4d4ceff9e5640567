# `pythons-probe-of-tmpdir-is-taken-for-a-lock`

**Found by** a model that tested clients and repeated commands, and wrote none of that code.

**Showed.** REGRESSION. Two jobs each overwrite a shared `latest`, with no lock. A lost node then costs a warning, as at 10ef0cda. But if the job has used Python's `tempfile` since its checkpoint, it halts: "the job has had the lock /tmp/rh3j_hjo". That is the file with which `gettempdir` tries the directory.

**Cause.** rollback/src/restore/turns.rs `check_turns` takes any of `released_names` for a guard, though the job wrote nothing while it had that name. Only read.

**Fix.** The log says which files the job has changed while it may have had a lock (`Deed::InTurn`). One that it has written only without any needs none. It may have one while it has a locked file open, or any name that it made by a call that fails if that is taken.

**Cost.** One more record between two checkpoints for each such file.

**Test.** `tests/bugs/cases/pythons-probe-of-tmpdir-is-taken-for-a-lock`.
