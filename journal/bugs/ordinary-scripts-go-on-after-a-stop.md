# `ordinary-scripts-go-on-after-a-stop`

**No bug.** It shows that the rule by which [an unfinished run never returns to its script](../operating/ending-a-script.md) loses no ordinary job.

**Shows.** In a real Slurm, `--requeue` with `exec`, without it and into `gzip` requeues the job after a warning. `make` and Snakemake go on at the next submission, with no option.

**Test.** `tests/bugs/cases/ordinary-scripts-go-on-after-a-stop`.
