# `warning-between-runs-is-lost`

**Found by** a model that tried nightly pipelines as a user.

**Showed.** Slurm's warning came during a native step of a `--binary` script. The next run started as usual, the job ended as TIMEOUT, and nothing requeued it. With Snakemake's `--retries`, the warning stopped a run, and the next began within a second.

**Cause.** `--signal` reaches only a job's steps, and only a run's daemons passed it on.

**Fix.** A script's first run leaves a step that keeps the warning, and later runs stop with 143 before they start: see [ending-a-script](../operating/ending-a-script.md#the-warning). A warning that comes before the first `tessellate` command still reaches nothing.

**Test.** `tests/bugs/cases/warning-between-runs-is-lost`.
