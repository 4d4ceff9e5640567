# `engines-outlast-a-night`

**No bug.** It shows that the rule by which [an unfinished run never returns to its script](../operating/ending-a-script.md) loses no ordinary job.

**Shows.** `make` and Snakemake. One run is taken through a lost node, `scontrol requeue`, the loss of the script's own node and a warning, in a real Slurm. It must stay the same job, and give the whole output.

A recipe that writes straight to its target is spared the loss of the script's node. `make` dies with that, and cannot delete the half-made target, with or without Tessellate.

**Test.** `tests/bugs/cases/engines-outlast-a-night`.
