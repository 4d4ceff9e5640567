# `cut-off-refill-repeats-the-start-of-slurms-log`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A job's log is emptied, and the disk is full when the next run refills it, after 96 bytes. That run halts. With room again, the same command gives 0, and the log has the first 12 lines twice. After 256 bytes it would have been refused. Slurm is imitated.

**Cause.** A refill that was cut off was known only by its whole mark of 256 bytes.

**Fix.** If the log ends in a beginning of the refill, that goes on from the very byte. If others have written after such a beginning, the command is refused.

**Cost.** None.

**Test.** `tests/bugs/cases/cut-off-refill-repeats-the-start-of-slurms-log`.
