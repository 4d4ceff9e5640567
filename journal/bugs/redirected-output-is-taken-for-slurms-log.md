# Redirected output was taken for Slurm's log

**Showed.** Under Slurm, `>out 2>&1` lacked all that was written before a requeue, with status 0.

**Cause.** Standard output counted as Slurm's log whenever it was the same file as standard error. So it was in no checkpoint, and the shell's `>` emptied it.

**Fix.** Standard output is the log only if it is the file that `scontrol show job` names. With `--container`, Slurm is asked before the image is entered.

**Test.** `tests/bugs/cases/redirected-output-is-taken-for-slurms-log`.

**Cost.** One call of `scontrol` at the start, if standard output is a file. Where that fails, the log is treated as any output file unless `--stdout-is-log` is given. So is the pipe that `srun` gives a step.
