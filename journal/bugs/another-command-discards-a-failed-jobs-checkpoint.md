# `another-command-discards-a-failed-jobs-checkpoint`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a program fails after a checkpoint, and Tessellate says that this is kept. Another command is given with the same `--job-dir`. It should be refused, as it is beside a stopped job. It discards the checkpoint without a word. `resume` then gives the other command's status 0, and the first job's output is never made.

**Cause.** crates/launcher/src/earlier.rs:56 clears a failed job away before it asks whether the command is the same. Read, and the control confirms it.

**Fix.** Only the same command clears a failed job away. Another is refused, as it is beside a stopped job.

**Test.** `tests/bugs/cases/another-command-discards-a-failed-jobs-checkpoint`.

**Cost.** It needs a `remove` first.
