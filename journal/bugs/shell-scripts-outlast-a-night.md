# `shell-scripts-outlast-a-night`

**No bug.** It shows that the rule by which [an unfinished run never returns to its script](../operating/ending-a-script.md) loses no ordinary job.

**Shows.** Scripts with and without `exec` and `set -e`, and one with a pipeline into `gzip`. One run is taken through a lost node, `scontrol requeue`, the loss of the script's own node and a warning, in a real Slurm. It must stay the same job, and give the whole output.

**Test.** `tests/bugs/cases/shell-scripts-outlast-a-night`.
