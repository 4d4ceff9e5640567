# `one-unusable-node-stops-a-slurm-takeover`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** A real Slurm job has --no-kill --no-requeue. One of four nodes loses its mount of the job's directory, and the script's node is lost. A sound node begins to take over, says "cannot use n4", and cancels the allocation. Two sound nodes and the whole checkpoint are there. A dead node is passed over.

**Cause.** crates/launcher/src/pool/hired.rs:100 fails for an unfit host even where line 94 does without an absent one. crates/launcher/src/resume.rs:75 then cancels. Confirmed by standby.log.

**Fix.** A launcher that takes its hosts from the record goes without one that is unfit, with a warning.

**Cost.** None.

**Test.** `tests/bugs/cases/one-unusable-node-stops-a-slurm-takeover`.
