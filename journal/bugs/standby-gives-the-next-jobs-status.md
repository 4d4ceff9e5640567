# `standby-gives-the-next-jobs-status`

**Found by** a model that tested the standby, etcd and the promises, and wrote none of them.

**Showed.** a loop runs one sample after another with the same --job-dir. The first has a standby, and fails with 1. The standby misses that end, follows the second sample's job, and exits with 0.

**Cause.** `stand_by` (crates/launcher/src/resume.rs:377) looks every 200 ms, and does not remember which job it has seen running. The next `run` replaces the record sooner. Read, and the control confirms it. standby-outlasts-a-job-in-the-default-directory is its kin.

**Fix.** A standby remembers the job that it has seen unfinished, and halts if the record comes to hold another.

**Test.** `tests/bugs/cases/standby-gives-the-next-jobs-status`.

**Cost.** It gives 125 where it has missed the job's own status.
