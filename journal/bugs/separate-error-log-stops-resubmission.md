# A separate error log stopped every resubmission

**Showed.** With `--output=%j.out --error=%j.err`, each later submission halted, since its log was neither the old file nor empty.

**Cause.** Slurm's log was known only by its being standard error too.

**Fix.** As for [redirected output](redirected-output-is-taken-for-slurms-log.md): Slurm is asked which files it opened.

**Test.** `tests/bugs/cases/separate-error-log-stops-resubmission`.
