# A requeue was refused for its `HOST`

**Showed.** A script that mentions `HOST` was refused on another node, if its shell exported that and not `HOSTNAME`, and Slurm knew the node by another name.

**Cause.** Since [the fix for sweeps](sweep-over-temp-shares-one-job.md), `HOST` was excused only if another variable agreed with it.

**Fix.** Within one Slurm job, a `HOST` that is this machine's name is no difference.

**Test.** `a_requeue_may_name_its_machine_otherwise_than_slurm_does`, in `crates/launcher/src/parameters.rs`.
