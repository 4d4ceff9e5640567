# A requeue emptied the output in Slurm's log

**Showed.** With `#SBATCH --output=result` and no `--open-mode=append`, a job that was requeued or submitted again ended with status 0 and only the end of what it had printed.

**Cause.** Slurm's log is written as a stream, so no checkpoint holds what it has been given. Slurm empties it at each start.

**Fix.** The undo directory keeps a copy of what the log has been given. A launcher that finds the same file emptied writes that again first. If the copy is not whole, the same command is refused, and `tessellate resume` goes on.

**Test.** `tests/bugs/cases/requeue-empties-the-output-in-slurms-log`.

**Cost.** Up to 256 MiB in the job's directory, and one more sync for each release. A job that has printed more than that to a log which Slurm empties must be resumed by hand.
