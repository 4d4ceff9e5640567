# `taking-a-job-back-cuts-its-command-short`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** A node has taken a job over, and the program is running a command with `system`. The user comes back and gives `resume`. The node's launcher exits at once, and the command is killed half way. `resume` then halts, since that command cannot be undone. The job was healthy until then. Now only --rerun-children goes on, which repeats what the command has done.

**Cause.** crates/launcher/src/deputy.rs:263 calls `process::exit` whatever the job is doing. Read, and confirmed by both logs.

**Fix.** A deputy makes way only while the job could go back to its checkpoint, and takes one if it could not (`handover.rs`).

**Cost.** The user's command is refused after 90 s if no such moment comes. The job goes on.

**Test.** `tests/bugs/cases/taking-a-job-back-cuts-its-command-short`.
