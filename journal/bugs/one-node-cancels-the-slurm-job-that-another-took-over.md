# `one-node-cancels-the-slurm-job-that-another-took-over`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** A real Slurm job has --no-kill --no-requeue and --store. One of its four nodes does not mount the job's directory, which it does not need. The script's node is lost, and n2 takes the job over. 44 s after the loss, the node without the directory cancels the allocation under it. The checkpoint is kept. With LACKS_OUTPUT=1 it is n2 that lacks the output's directory. It cancels the job before n3 and n4, which have it, get their turns.

**Cause.** crates/launcher/src/deputy.rs:143, :226 and :230. A deputy that cannot go on itself runs `scancel` for all. Read, and confirmed by the control.

**Fix.** A deputy that cannot go on itself cancels the allocation only once every turn has passed, and Slurm lists no new step.

**Cost.** If no node can go on, the allocation lasts 40 s longer, and 10 s more for each node.

**Test.** `tests/bugs/cases/one-node-cancels-the-slurm-job-that-another-took-over`.
