# `cleared-environment-keeps-a-run-on-one-node`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** in a real Slurm allocation of two nodes, a `--binary` script starts its program with a clean environment, as `env -i` and Python's `env={...}` do. The run uses one node and takes no checkpoint, and Tessellate says nothing. The time limit's SIGTERM kills it, and the next submission starts afresh.

**Cause.** each run looks for the allocation in its own environment, which the script chose (crates/hosts/src/slurm/mod.rs:30). Finding none, crates/tessellate/src/run.rs:238 runs it alone. Read, and the control confirms it.

**Fix.** Each launcher takes on those of the wrapper's variables that it lacks. The program gets only what the script gave it.

**Test.** `tests/bugs/cases/cleared-environment-keeps-a-run-on-one-node`.
