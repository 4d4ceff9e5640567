# `next-sample-dismisses-the-pipeline-guard`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** in a real Slurm, `set -o pipefail; for s in a b; do tessellate run -- tool <$s.in | gzip >$s.gz; done`. The time limit's warning stops the run for a. The guard says that the job will be cancelled if the script ends with 0. The run for b is another job, and finishes. Slurm then says COMPLETED, and a.gz is a valid gzip file with 30 of 60 lines.

**Cause.** `name_of_attempts` (crates/hosts/src/slurm/pipeline.rs:55) knows a command by its directory and arguments only. So any job with those passes for a later attempt, and its `dismiss_guard` (:78) calls the watcher off. Read, and it fits the run.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/next-sample-dismisses-the-pipeline-guard`.
