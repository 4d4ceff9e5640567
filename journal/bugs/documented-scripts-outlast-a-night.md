# `documented-scripts-outlast-a-night`

**No bug.** It shows that the rule by which [an unfinished run never returns to its script](../operating/ending-a-script.md) loses no ordinary job.

**Shows.** Each batch script of the documents and of `examples/`. One run is taken through a lost node, `scontrol requeue`, the loss of the script's own node and a warning, in a real Slurm. It must stay the same job, and give the whole output.

**Test.** `tests/bugs/cases/documented-scripts-outlast-a-night`.
