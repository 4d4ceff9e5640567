# Submissions with other variables shared one job

**Showed.** After `sbatch --export=SAMPLE=a` had been stopped, the same script with `SAMPLE=b` went on from its checkpoint, and gave a's answer with status 0.

**Cause.** A variable that the program mentions was compared only if the output was a pipe. Slurm's log, the same `>` file and a file that the program names were not covered.

**Fix.** It is compared wherever the output goes. Variables that follow the login or the allocation are left out unless the output is a pipe, and so are values that differ only by Slurm's job number or by a repeated directory.

**Test.** `tests/bugs/cases/submissions-with-other-variables-share-one-job`.

**Cost.** A command whose program mentions a variable that differs is refused, where it went on with the old value. `tessellate resume` goes on.
