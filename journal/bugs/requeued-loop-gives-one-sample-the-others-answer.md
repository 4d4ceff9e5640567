# `requeued-loop-gives-one-sample-the-others-answer`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** in a real Slurm, `for s in a b; do cp $s.ref reference; tessellate run -- tool >$s.out; done`. The tool reads the reference through a helper. Slurm requeues the job during sample b. Nobody changes any file. The script starts from its top, and its run for a goes on with b's checkpoint. Slurm says COMPLETED, and a.out has b's answer, with no warning.

**Cause.** crates/identity/src/check.rs:120 and :147 excuse a child's input on a requeue, although its hash is there. The code takes a requeue for the same command, but in a loop it is another turn. Variables are checked for that very reason. Read, and it fits the run.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/requeued-loop-gives-one-sample-the-others-answer`.
