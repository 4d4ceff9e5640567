# `upgrade-lets-slurm-empty-the-first-output`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** The release of format 1 runs a program that prints its result to Slurm's log, and is stopped. Slurm requeues the job and empties the log, and this release goes on. The log has only the second half, with no warning, and the status is 0. Slurm is imitated. Format 2 gets all of it.

**Cause.** Format 1 kept no transcript. `refill` (crates/streams/src/transcript.rs:68) takes a missing mark to mean that nothing lacks, although `end` says that bytes were released. Read, and the control fits. By reading, it does the same when undo-*/logged-1 has gone, or its head is damaged.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/upgrade-lets-slurm-empty-the-first-output`.
