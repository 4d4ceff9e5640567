# `absent-controller-dismisses-the-pipeline-guard`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** in a real Slurm, a script has `set -e; tessellate run -- tool | gzip >out.gz; next step`. slurmctld is down, which running jobs normally outlast, and the run gets SIGTERM. About a minute later the guard leaves without a word. The next step takes 30 of 60 lines, and Slurm, once back, says COMPLETED. An outage of 30 s was too short.

**Cause.** The guard took a failure of `scontrol` to mean that Slurm was ending the job already.

**Fix.** Every run in a batch script has a guard (`crates/hosts/src/guard`). The script is ended by signals, or has its status of 0 replaced, whatever Slurm answers. See [the design](../operating/overseeing-a-script.md).

**Cost.** A batch script that takes no heed of a status is ended after a halt or a refusal too.

**Test.** `tests/bugs/cases/absent-controller-dismisses-the-pipeline-guard`.
