# `pbs-script-that-is-not-recognised-has-no-guard`

**Found by** the model that mended its twin.

**Showed.** The same as [under Slurm](script-that-is-not-recognised-has-no-guard.md), under other schedulers.

**Cause.** The script was known only by its first variables.

**Fix.** An ancestor in the same session whose variables are blank belongs to the job. A run whose script seems to be the first process of its namespace is refused, since the real one may be outside.

**Test.** `tests/bugs/cases/pbs-script-that-is-not-recognised-has-no-guard`.
