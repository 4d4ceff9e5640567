# `dismissed-standby-leaves-its-allocation-idle`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** In a real Slurm, a job with --no-kill --no-requeue loses its script's node, and another takes over. The user takes the job back with `resume` elsewhere, and it finishes. The old allocation stays RUNNING on three nodes, with only idle daemons in it, until its time limit.

**Cause.** crates/launcher/src/deputy.rs:263 exits without `end_allocation`. The first daemons have called their one deputy, and ask no more (crates/hosts/src/hired.rs:71). Read, and confirmed by the control.

**Fix.** A deputy that makes way ends its allocation. So does one that finds the job with a launcher outside it.

**Cost.** None.

**Test.** `tests/bugs/cases/dismissed-standby-leaves-its-allocation-idle`.
