# `korn-shell-pipeline-hides-a-stop`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** in a real Slurm, a Korn shell script has `tessellate run -- tool | gzip >out.gz`. The time limit's warning stops the run. Slurm says COMPLETED, and out.gz is a valid gzip file with 30 of 60 lines.

**Cause.** ksh93 joins a pipeline with a pair of sockets. `outputs` (crates/hosts/src/slurm/pipeline.rs:204) knows only nameless pipes, so :43 starts no guard. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/korn-shell-pipeline-hides-a-stop`.
