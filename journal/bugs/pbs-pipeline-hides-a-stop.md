# `pbs-pipeline-hides-a-stop`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** A PBS script has `set -e` and `tessellate run -- tool | gzip >out.gz`. Two of its three machines are shut down, so their daemons get SIGTERM and the run stops. The script gives 0, and out.gz is a valid file with 30 of 60 lines. PBS is the project's own mock.

**Cause.** crates/tessellate/src/pipeline.rs:20 starts only Slurm's guard, and crates/hosts/src/slurm/pipeline.rs:39 finds no script elsewhere. Read, and the outcome fits.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/pbs-pipeline-hides-a-stop`.
