# `binary-run-never-goes-on-in-a-new-tmpdir`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** `tessellate run --binary tool -- tool $TMPDIR`, as with `megahit --tmp-dir $TMPDIR`, is stopped and submitted again. The scheduler gives another numbered $TMPDIR. The run starts afresh, with a warning, and its checkpoint is left behind. So a run that is longer than the time limit never ends. The case sets PBS's variables by hand.

**Cause.** `Places::next` (crates/tessellate/src/places.rs:22-38) hashes the raw command line, directory, variables and file names. Only `Recipe::identity` takes $TMPDIR out, and it adds that hash unchanged (crates/launcher/src/options.rs:91). Read, and the control confirms it.

**Fix.** The scheduler's `$TMPDIR` is taken out of all that makes a run's place and the script's id. Any other variable that a script derives from its allocation still makes another run.

**Test.** `tests/bugs/cases/binary-run-never-goes-on-in-a-new-tmpdir`.
