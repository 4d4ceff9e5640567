# `output-deleted-during-a-stop-does-not-come-back`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a real Snakemake has a rule like that of examples/snakemake. All of its processes get SIGTERM. The rule's shell dies at once, so Snakemake deletes the output while the launcher is still stopping. The job stops at a new checkpoint, with no warning. The next Snakemake goes on from it and succeeds, but the output has none of its records: only the last line, for which the program opened it again. A program that does not open it again leaves no output, and its finished job is gone. The case has a checkpoint under way, to be sure of the order. Without one it also happened, in 2 of 2 runs.

**Cause.** the stop's cut looks at the names again, and drops one that is absent (crates/rollback/src/tracker/cut.rs:231), although the job did not remove it. The output is saved as a deleted open file, and the job goes on writing to that. Confirmed by deleting the file at several delays: only a deletion before the cut does it.

**Fix.** The tracker notes when another process has deleted or emptied a file of the job's. If that may have followed the signal, the stop commits no checkpoint, and the one before brings the output back.

**Cost.** Such a stop loses the work since the last checkpoint.

**Test.** `tests/bugs/cases/output-deleted-during-a-stop-does-not-come-back`.
