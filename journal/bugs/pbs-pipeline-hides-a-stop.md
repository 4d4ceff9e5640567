# `pbs-pipeline-hides-a-stop`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** A PBS script has `set -e` and `tessellate run -- tool | gzip >out.gz`. Two of its three machines are shut down, so their daemons get SIGTERM and the run stops. The script gives 0, and out.gz is a valid file with 30 of 60 lines. PBS is the project's own mock.

**Cause.** Only a script of Slurm's got a guard.

**Fix.** Every run in a batch script has a guard (`crates/hosts/src/guard`). The guard finds the script of PBS, LSF and Grid Engine as the topmost ancestor that was started with the job's id, and ends it by signals. See [the design](../operating/overseeing-a-script.md).

**Cost.** A batch script that takes no heed of a status is ended after a halt or a refusal too.

**Test.** `tests/bugs/cases/pbs-pipeline-hides-a-stop`.
