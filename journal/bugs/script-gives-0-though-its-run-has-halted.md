# `script-gives-0-though-its-run-has-halted`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** under `--binary`, a script with `set -e` has `tool | gzip >out.gz`, on two standing nodes. In the first part the job has no directory and no checkpoints, and a node is killed, so the run halts. In the second it has a directory, and the nodes are dead when the run begins. Both times the script goes on, and the whole command ends with status 0. out.gz has half of the output, or none.

**Cause.** `is_unfinished` (crates/tessellate/src/wrapper.rs:86) looks for the run's pid in a job directory's status. These runs have none, so crates/wrap/src/lib.rs:89 takes their 125 for the program's own. Read, and it fits the run. script-goes-on-past-a-refused-run has the same cause.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/script-gives-0-though-its-run-has-halted`.
