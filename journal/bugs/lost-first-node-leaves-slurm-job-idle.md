# lost-first-node-leaves-slurm-job-idle

- **Showed:** in the promise check, under a real Slurm. A script with `--no-kill`, as the documents advise, lost the node that ran it. The job then stayed RUNNING and idle until its time limit.
- **Cause:** under `--no-kill`, Slurm only takes a lost node out of the job, even the one with the script. It does not tell the other steps that their `srun` has gone.
- **Fix:** the launcher answers each daemon's signs of life. A daemon that gets no answer asks Slurm, ever more rarely. Once the script's node is out of the job, it does what Slurm does without `--no-kill`: it requeues the job, or cancels it if that is not allowed.
- **Cost:** a line each way every 2 s for each node. It needs `scontrol` on the nodes.
- **Test:** the case of this name, and `only_a_running_job_that_has_lost_its_script_is_ended`.
