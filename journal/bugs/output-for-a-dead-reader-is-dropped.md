# Output for a dead reader was dropped from checkpoints

**Showed.** After the reader had died and two more checkpoints were taken, `resume` could not give the rest.

**Cause.** The undelivered bytes were counted as released, and the next checkpoint left them out.

**Fix.** They stay unreleased, so every checkpoint holds them. So do the bytes that were still in the guest's pipe when it was shut.

**Test.** `tests/bugs/cases/output-for-a-dead-reader-is-dropped`.
