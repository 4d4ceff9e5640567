# `deleted-output-of-a-child-does-not-come-back`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a program writes its output in two batches, through `popen("gzip > OUT")` and `popen("gzip >> OUT")`. It is stopped between them, and `make` deletes the half-made target, as docs/launching.md says. The same command goes on from the checkpoint with no warning, and ends with status 0. OUT is a valid gzip file with only the second batch. Natively `make` starts afresh and gets both. Snakemake deletes outputs in the same way.

**Cause.** a checkpoint keeps only the names that children made (crates/identity/src/children.rs:13). It has neither their bytes nor a stamp, and `Inputs::check` (crates/identity/src/check.rs:61) never looks whether they are still there. Read, and it fits the run.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/deleted-output-of-a-child-does-not-come-back`.
