# `documented-scripts-outlast-a-night`

**No bug.** It shows that the rule by which [an unfinished run never returns to its script](../operating/ending-a-script.md) loses no ordinary job.

**Shows.** Each batch script of the documents and of `examples/`. One run is taken through a lost node, `scontrol requeue`, the loss of the script's own node and a warning, in a real Slurm. It must stay the same job, and give the whole output.

In the first five trials, a requeued job with `--exclusive` waited for `Resources` while three nodes were idle and had no step, and two trials timed out. `scontrol reconfigure` started such a job at once, so the case now gives that.

**Test.** `tests/bugs/cases/documented-scripts-outlast-a-night`.
