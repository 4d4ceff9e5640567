# `upgraded-fresh-start-takes-the-old-sample`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. A tool reads its input and removes it, as `gzip` does. 0.2.0's launcher is killed before the first checkpoint. The script stages a NEW sample, and this release gets the same command. The new sample is set aside, the OLD one comes back, and its answer is given with 0. cf150497 gave the new one's. So it is if the tool had renamed a draft over its input.

**Cause.** rollback/src/restore/removal.rs `has_anothers_version`: any name that an older release's job has touched is the job's. Read; the control fits.

**Fix.** The first fix of [`upgrade-without-a-checkpoint-repeats-an-edit`](upgrade-without-a-checkpoint-repeats-an-edit.md) guessed. Now a file that is newer than the old log refuses the command.

**Test.** `tests/bugs/cases/upgraded-fresh-start-takes-the-old-sample`.
