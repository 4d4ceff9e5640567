# `dialogue-over-pipes-never-ends`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** A script sends the job a line and waits for its answer, over pipes. That works on two nodes. One is killed. The next answer never comes, and each side waits for the other. `status` says "running", with no stall. The only warning is that no checkpoint was made.

**Cause.** Piped output is held until a commit, and one machine allows none.

**Fix.** If a checkpoint falls due on one machine, and the program has waited 15 s for piped input while output is held, the output is let flow, with a warning.

**Cost.** Until its next checkpoint such a job cannot go on after a failure or a stop. A writer that is only slow has the same effect.

**Test.** `tests/bugs/cases/dialogue-over-pipes-never-ends`.
