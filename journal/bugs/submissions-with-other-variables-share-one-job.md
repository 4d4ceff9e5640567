# Submissions with other variables shared one job

**Showed.** After `sbatch --export=SAMPLE=a` had been stopped, the same script with `SAMPLE=b` went on from its checkpoint, and gave a's answer with status 0.

**Cause.** A variable that the program mentions was compared only if the output was a pipe. Slurm's log, the same `>` file and a file that the program names were not covered.

**Fix.** [Any variable that differs](../failures/same-command.md) has the same command refused, but for those of the login and the allocation.

**Test.** `tests/bugs/cases/submissions-with-other-variables-share-one-job`.

**Cost.** That is so even if the program never reads it. `tessellate resume` goes on.
