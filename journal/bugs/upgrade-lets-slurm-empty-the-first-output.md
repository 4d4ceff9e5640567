# `upgrade-lets-slurm-empty-the-first-output`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** The release of format 1 runs a program that prints its result to Slurm's log, and is stopped. Slurm requeues the job and empties the log, and this release goes on. The log has only the second half, with no warning, and the status is 0. Slurm is imitated. Format 2 gets all of it.

**Cause.** Format 1 kept no transcript, and a missing mark was taken to mean that nothing lacks.

**Fix.** On a requeue with no mark at all, the command is refused unless the log has the output's first bytes, and room for the rest. Its length alone did not do, since our own messages made that up. Format 1 did not keep the first bytes, so there [other signs](scripts-lines-hide-an-old-logs-loss.md) are looked for.

**Cost.** A new refusal, in that case only.

**Test.** `tests/bugs/cases/upgrade-lets-slurm-empty-the-first-output`.
