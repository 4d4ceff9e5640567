# `absent-controller-dismisses-the-pipeline-guard`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** in a real Slurm, a script has `set -e; tessellate run -- tool | gzip >out.gz; next step`. slurmctld is down, which running jobs normally outlast, and the run gets SIGTERM. About a minute later the guard leaves without a word. The next step takes 30 of 60 lines, and Slurm, once back, says COMPLETED. An outage of 30 s was too short.

**Cause.** crates/hosts/src/slurm/pipeline.rs:103. `running_job` gives None if `scontrol` fails, as it does if Slurm is ending the job already. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/absent-controller-dismisses-the-pipeline-guard`.
