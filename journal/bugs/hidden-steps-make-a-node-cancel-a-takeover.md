# `hidden-steps-make-a-node-cancel-a-takeover`

**Found by** a model that checked what the code assumes of other software.

**Showed.** In a real Slurm, with `SQUEUE_PARTITION` set, a node took the job over, and one that could not then cancelled it.

**Cause.** It took an empty list of steps for proof that nobody had taken over.

**Fix.** A node that can read the record leaves once that shows a successor. An empty list proves nothing, since the node itself runs in a step.

**Cost.** If Slurm hides the steps and no node can read the record, the allocation stays until its time limit.

**Test.** `tests/bugs/cases/hidden-steps-make-a-node-cancel-a-takeover`.
