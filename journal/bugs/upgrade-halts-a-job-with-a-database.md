# `upgrade-halts-a-job-with-a-database`

**Found by** a model that tested backups and upgrades, and wrote none of the code.

**Showed.** A job of 0.2.0 is in one SQLite transaction at its checkpoint, and in the next when its launcher is killed. No other process touches the database. This release's `resume` halts: "another process has written db-journal since the last checkpoint". So does a requeue. Either release alone goes on. So it goes for a WAL that the job has begun anew, and for a job that holds a lock file and has replaced any file by a rename. Only --keep-new-files gets past it.

**Cause.** `check_lost_logs` and `first_rewritten_by_others` (crates/rollback/src/restore/turns.rs) ask `has_anothers_file`. The log of formats 1 to 3 does not say which inodes the job made, so each of its new files passes for another's. Read, and the control fits. `upgrade-without-a-checkpoint-repeats-an-edit` has the same root.

**Fix.** What has a name that an older release's job has touched halts nothing (`has_anothers_version`). It is set aside.

**Test.** `tests/bugs/cases/upgrade-halts-a-job-with-a-database`.
