# `script-that-shares-its-output-outlasts-its-machine`

**Found by** a review of [the case with one command](file-that-dash-holds-halts-a-requeued-job.md).

**Showed.** A script has `{ echo 0; RUN; echo 61; } >draft`. Its node is lost, Slurm requeues the job, and the run halts.

**Cause.** The earlier launcher may still write to that inode, and the script will.

**Fix.** That of the other case.

**Test.** `tests/bugs/cases/script-that-shares-its-output-outlasts-its-machine`.
