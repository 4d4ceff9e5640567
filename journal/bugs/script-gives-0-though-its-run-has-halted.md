# `script-gives-0-though-its-run-has-halted`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** under `--binary`, a script with `set -e` has `tool | gzip >out.gz`, on two standing nodes. In the first part the job has no directory and no checkpoints, and a node is killed, so the run halts. In the second it has a directory, and the nodes are dead when the run begins. Both times the script goes on, and the whole command ends with status 0. out.gz has half of the output, or none.

**Cause.** The wrapper looked for the run's pid in a job directory's status. These runs have none, so their 125 passed for the program's own.

**Fix.** A run now tells the wrapper when it has the program's own status (`crates/overseer`). Any other end stops the script. See [the design](../operating/overseeing-a-script.md).

**Cost.** A script under `--binary` cannot go on past a run that was refused, has halted or was killed.

**Test.** `tests/bugs/cases/script-gives-0-though-its-run-has-halted`.
