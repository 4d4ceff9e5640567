# `rerun-ignores-the-size-of-its-array`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** task 1 of an array takes every Nth item, where N is SLURM_ARRAY_TASK_COUNT, and has a threshold in PMIN. It is stopped. The array is submitted again with 4 tasks in place of 2, and another threshold. The task goes on with the old share and the old threshold, and ends with status 0 and no warning. So items are done twice. The case sets Slurm's variables by hand.

**Cause.** the patterns `SLURM*` and `PMI*` in OF_THE_OCCASION (crates/launcher/src/parameters/mod.rs:17-23). Read, and it fits the run. journal/reviews/identity.md suspected it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/rerun-ignores-the-size-of-its-array`.
