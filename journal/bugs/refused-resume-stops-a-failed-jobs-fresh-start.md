# `refused-resume-stops-a-failed-jobs-fresh-start`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** A program fails on a bad input, and its checkpoint is kept. The user mends the input and tries `resume`, as the message says. That is rightly refused, since the input has changed. The same command should now start afresh, as it would have a moment before. It is refused too, until the job is removed.

**Cause.** crates/launcher/src/resume.rs:273 clears `failed_with` before the inputs are checked, and `give_back` (crates/launcher/src/commit/opening.rs:157) puts back only the recipe. Read, and the outcome fits.

**Fix.** `failed_with` is cleared only when the restore has succeeded, just before threads run.

**Test.** `tests/bugs/cases/refused-resume-stops-a-failed-jobs-fresh-start`.
