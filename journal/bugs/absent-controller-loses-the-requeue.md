# `absent-controller-loses-the-requeue`

**Found by** a test of launching, with a real Slurm.

**Showed.** The documented batch script runs in a real Slurm, and gets its warning. The controller is then away for 45 s, as for a restart, while the job takes its last checkpoint. The log's last line is "requeueing the batch job", but the job ends as FAILED with 143, and is never requeued. Nothing says so. The checkpoint is kept.

**Cause.** `end_job` (crates/hosts/src/slurm/mod.rs:138) asks `scontrol` once. It takes no answer for "Slurm is ending this job already", and returns in silence. Read, and borne out by the control.

**Fix.** One function puts these questions to Slurm (`slurm/controller.rs`), and tells "cannot contact the controller" from a refusal. What is asked only once is then asked again, for up to an hour:
whether the job runs, may be requeued or is in its grace time, and the requeue itself. What is polled anyway is not.

**Cost.** A script whose run has stopped or halted ends only when the controller is back, or after that hour.

**Test.** `tests/bugs/cases/absent-controller-loses-the-requeue`.
