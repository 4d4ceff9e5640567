# `hidden-processes-disable-the-pipeline-guard`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** a real Slurm's nodes mount /proc with hidepid=2, as sites do to keep users apart. An ordinary user's script has `set -e; tessellate run -- tool | gzip >out.gz; next step`. The time limit's warning stops the run. No guard was started, and nothing says so. The next step takes 30 of 60 lines, and Slurm says COMPLETED.

**Cause.** crates/hosts/src/slurm/mod.rs:42. `line_to_script` must read the name of slurmstepd, which is root's and so hidden. It then answers "no batch script". Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/hidden-processes-disable-the-pipeline-guard`.
