# reset-on-first-node-halts-slurm-job

- **Showed:** in the promise check, under a real Slurm. The connections of the launcher's host were reset. The job halted with "no node is left", though every machine was well.
- **Cause:** every `srun` runs on that host, and kills its step when its connection is reset. No daemon was ever started again.
- **Fix:** when no epoch can be opened, the launcher starts a new daemon on each of its hosts that refuses calls, and tries once more. The limit of 30 recoveries without a checkpoint bounds that.
  A machine that is silent or drained is left alone. An `srun` can outlast its daemon, so the majority that makes a `SIGTERM` the job's is now one of hosts, and not of daemons.
- **Cost:** a halt that this cannot avert comes later: up to 5 s to find the hosts, and up to 90 s for an `srun` or `ssh` that does not answer. The job still goes back to its checkpoint.
- **Test:** the case of this name, `a_job_that_loses_every_daemon_starts_new_ones` and `a_replaced_daemon_is_not_waited_for`.
