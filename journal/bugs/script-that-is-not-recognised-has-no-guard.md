# `script-that-is-not-recognised-has-no-guard`

**Found by** a model that tested the four rules, and wrote none of them.

**Showed.** A Slurm script went on past a stop if it had set its title or `ENVIRONMENT`, or if the run was under `srun` or in a namespace of processes.

**Cause.** The script was known only by its first variables, and a run that found none did nothing.

**Fix.** The child of the batch step's `slurmstepd` is the script. A run that is in a batch job and cannot see it has Slurm cancel the job, and waits to be killed.

**Test.** `tests/bugs/cases/script-that-is-not-recognised-has-no-guard`.
