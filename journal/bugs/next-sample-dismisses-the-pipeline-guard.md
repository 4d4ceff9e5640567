# `next-sample-dismisses-the-pipeline-guard`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** in a real Slurm, `set -o pipefail; for s in a b; do tessellate run -- tool <$s.in | gzip >$s.gz; done`. The time limit's warning stops the run for a. The guard says that the job will be cancelled if the script ends with 0. The run for b is another job, and finishes. Slurm then says COMPLETED, and a.gz is a valid gzip file with 30 of 60 lines.

**Cause.** The guard knew a command by its directory and arguments only, so another job passed for a later attempt.

**Fix.** Every run in a batch script has a guard (`crates/hosts/src/guard`). An unfinished run is made good only by a run of the same job, whose identity has the `<` files. This script, which never looks at a status, is ended at once. See [the design](../operating/overseeing-a-script.md).

**Cost.** A batch script that takes no heed of a status is ended after a halt or a refusal too.

**Test.** `tests/bugs/cases/next-sample-dismisses-the-pipeline-guard`.
