# `deleted-output-of-a-child-does-not-come-back`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a program writes its output in two batches, through `popen("gzip > OUT")` and `popen("gzip >> OUT")`. It is stopped between them, and `make` deletes the half-made target, as docs/launching.md says. The same command goes on from the checkpoint with no warning, and ends with status 0. OUT is a valid gzip file with only the second batch. Natively `make` starts afresh and gets both. Snakemake deletes outputs in the same way.

**Cause.** A checkpoint kept only the names that children had made, and nothing looked whether they were still there.

**Fix.** Each file that a followed child has written is noted when the children end, and hashed for the next checkpoint. No new launcher goes on if one has gone or changed, unless `resume` is given `--keep-new-files`. The file is not brought back, since no checkpoint has its bytes.

**Cost.** A checkpoint waits until children's outputs have been read through once. A job whose child's output has been deleted must start afresh.

**Test.** `tests/bugs/cases/deleted-output-of-a-child-does-not-come-back`.
