# `run-in-a-copy-discards-the-originals-checkpoint`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** A program fails after a confirmed checkpoint, and is told that it is kept. The user copies the project's folder with `cp -a`, and runs another program in the copy, with `--job-dir job` as ever. The first job should not notice. That run silently deletes both copies of its checkpoint on the nodes, and closes its ledgers. `resume` in the first folder gives 125: "the job has already finished".

**Cause.** crates/launcher/src/earlier.rs:56 forgets any failed job that it finds in the record. It asks neither whether the directory is a copy, as crates/launcher/src/remove.rs:67 does, nor whether the command is the same. Read, and the outcome fits.

**Fix.** Whatever a job has outside its directory is deleted only through a `discard::Title`, which a copy does not get. Another command is refused beside a failed job's checkpoint.

**Test.** `tests/bugs/cases/run-in-a-copy-discards-the-originals-checkpoint`.

**Cost.** Another command with the `--job-dir` of a failed job needs a `remove` first.
