# `early-standby-gives-a-failed-jobs-status`

**Found by** a model that tested the standby, etcd and the promises, and wrote none of them.

**Showed.** last night's program failed after a checkpoint. Tonight the standby starts before `run`. It should wait for the new job. It exits at once with last night's status, 1. Tonight's job has no standby, and ends with 0.

**Cause.** `stand_by` (crates/launcher/src/resume.rs:387) takes a job for bygone only if it has `exit_status`. One that is kept for a retry has only `failed_with`, which line 134 then gives. Read, and the control confirms it.

**Fix.** A job that had failed before the standby came is bygone too (`JobRecord::last_status`).

**Test.** `tests/bugs/cases/early-standby-gives-a-failed-jobs-status`.
