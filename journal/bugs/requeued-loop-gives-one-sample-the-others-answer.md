# `requeued-loop-gives-one-sample-the-others-answer`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** in a real Slurm, `for s in a b; do cp $s.ref reference; tessellate run -- tool >$s.out; done`. The tool reads the reference through a helper. Slurm requeues the job during sample b. Nobody changes any file. The script starts from its top, and its run for a goes on with b's checkpoint. Slurm says COMPLETED, and a.out has b's answer, with no warning.

**Cause.** A requeue was taken for the very command that had stopped, so it was excused a child's inputs. In a loop it is another turn.

**Fix.** A requeue is held to what children read, to inputs that the job used up, and to names that it looked for and that have come or gone since the script began. With another `>` file it is held to all that a new command is.

**Cost.** A requeue is refused if a file that only a child read has changed or gone.

**Test.** `tests/bugs/cases/requeued-loop-gives-one-sample-the-others-answer`.
