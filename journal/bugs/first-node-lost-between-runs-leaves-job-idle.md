# first-node-lost-between-runs-leaves-job-idle

- **Showed:** under a real Slurm, a job with `--no-kill` and `--binary` lost the node with its script between two runs. It stayed RUNNING and idle until its time limit.
- **Cause:** only our daemons asked Slurm about that node, and there are none between two runs.
- **Fix:** for as long as the script lasts, two other nodes each run a step named `sentry`, which only does that. It requeues the job, or cancels it if that is not allowed.
- **Cost:** two more steps, which overlap the others, and a line to each every 2 s.
- **Test:** the case of this name.
