# `rerun-ignores-the-size-of-its-array`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** task 1 of an array takes every Nth item, where N is SLURM_ARRAY_TASK_COUNT, and has a threshold in PMIN. It is stopped. The array is submitted again with 4 tasks in place of 2, and another threshold. The task goes on with the old share and the old threshold, and ends with status 0 and no warning. So items are done twice. The case sets Slurm's variables by hand.

**Cause.** The patterns `SLURM*` and `PMI*` excused every variable that began so.

**Fix.** The exceptions are exact names, in `crates/launcher/src/parameters/exceptions.txt`. An array's bounds and a rank other than 0 always count. Prefixes remain only for our own variables, and for those of LSF, PMIx and Open MPI where another variable shows that they started the run.

**Cost.** A task that is submitted again in an array of other bounds is refused, as is a command with a new variable that the list lacks. `resume` goes on.

**Test.** `tests/bugs/cases/rerun-ignores-the-size-of-its-array`.
