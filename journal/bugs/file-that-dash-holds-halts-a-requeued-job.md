# `file-that-dash-holds-halts-a-requeued-job`

**Found by** the model that wrote [engines-outlast-a-night](engines-outlast-a-night.md).

**Showed.** A recipe of `make` has `RUN >draft`. The node with the batch script is lost, and Slurm requeues the job. The run halts with 125, and keeps its checkpoint.

**Cause.** dash opens a command's redirection in its own process. The earlier launcher may still be alive on the lost machine, so the file needs a new inode, and `restore/given.rs` gives none to a file that the parent has open.

**Open.** No fix is known. `RUN >FILE` and `{ RUN; more; } >FILE` leave dash with the same descriptors, and the second would write `more` to the old inode, and lose it. With `exec`, or under bash, the job goes on.

**Test.** `tests/bugs/cases/file-that-dash-holds-halts-a-requeued-job`.
