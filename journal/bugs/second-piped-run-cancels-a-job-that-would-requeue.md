# `second-piped-run-cancels-a-job-that-would-requeue`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** in a real Slurm, a script with `pipefail` runs `tessellate run -- tool | gzip` for two samples at once, and requeues itself on 143. The time limit's warning stops both. The job should be requeued. It is cancelled at once, and nothing goes on until somebody submits it again.

**Cause.** crates/hosts/src/slurm/pipeline.rs:113. The first guard traces the script. The second is for another command, so it tries too, and takes the failure for a ban on ptrace. Read, and the log has both guards' lines.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/second-piped-run-cancels-a-job-that-would-requeue`.
