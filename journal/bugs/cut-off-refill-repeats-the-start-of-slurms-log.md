# `cut-off-refill-repeats-the-start-of-slurms-log`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A job's log is emptied, and the disk is full when the next run refills it, after 96 bytes. That run halts. With room again, the same command gives 0, and the log has the first 12 lines twice. After 256 bytes it would have been refused. Slurm is imitated.

**Cause.** `refill` (crates/streams/src/transcript.rs:85) knows a refill that was cut off only by its whole mark. With a part of it, it takes the log for empty. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/cut-off-refill-repeats-the-start-of-slurms-log`.
