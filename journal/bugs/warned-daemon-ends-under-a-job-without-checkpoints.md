# `warned-daemon-ends-under-a-job-without-checkpoints`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** A job with `--checkpoint-every never` runs on standing nodes. One daemon gets one SIGTERM, as from a restart of its service. It ends at once, and the job halts with all of its work lost, though it needed only a few seconds more. docs/unattended.md does say that its features need checkpoints. But the operator who signals a shared daemon cannot know which jobs have them. By reading, a job on one standing node is alike.

**Cause.** crates/launcher/src/pool/mod.rs:163 opens no lifeline for such a job, and crates/node/src/lifeline/far.rs:89 asks only the lifelines whether the daemon is needed. Read.

**Fix.** Every job on standing nodes has lifelines. One without checkpoints never releases them.

**Cost.** Such a daemon ends with the job, or at a second SIGTERM.

**Test.** `tests/bugs/cases/warned-daemon-ends-under-a-job-without-checkpoints`.
