# Slurm 26.05 has no thread to hold

`srun` kills its step on SIGTERM. We kept it from hearing by holding its `sigwait` thread, which 26.05 replaced with handlers, and we said nothing when there was none.
That release has `--ignore-signals`, which we now give it. If an older `srun` cannot be held, a warning says so.
