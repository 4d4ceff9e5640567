# `korn-shell-pipeline-hides-a-stop`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** in a real Slurm, a Korn shell script has `tessellate run -- tool | gzip >out.gz`. The time limit's warning stops the run. Slurm says COMPLETED, and out.gz is a valid gzip file with 30 of 60 lines.

**Cause.** ksh93 joins a pipeline with a pair of sockets, and only a nameless pipe got a guard.

**Fix.** Every run in a batch script has a guard (`crates/hosts/src/guard`). Sockets and named pipes are kept open too, and a socket counts as a pipeline. See [the design](../operating/overseeing-a-script.md).

**Cost.** A batch script that takes no heed of a status is ended after a halt or a refusal too.

**Test.** `tests/bugs/cases/korn-shell-pipeline-hides-a-stop`.
