# `restored-job-is-old-again-at-each-stop`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** A job has finished, and its output is lost. The operator restores the output and the job's directory from a backup made at a stop, and goes on with --trust-copy. That run is stopped. `resume` should go on, but halts: "the job's directory is older than the job's last run", which is false. By reading, a requeue or a standby halts so too, with nobody there to vouch again.

**Cause.** `revision` (crates/launcher/src/state_files.rs:75) takes the most of the job's file and its lines in `ended`, which --trust-copy never lowers. Read.

**Fix.** Under `--trust-copy` the record's revision is raised above all that the state files have.

**Test.** `tests/bugs/cases/restored-job-is-old-again-at-each-stop`.
