# `rerun-after-discarded-output-gives-half`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a user tries a command with `>/dev/null`, stops it, and gives it again with `>out`. The job goes on from its checkpoint, and ends with status 0 and no warning. The file has only the lines after the stop: 31 to 60 of 60.

**Cause.** output to a device is passed through, so nothing counts or keeps it (crates/rollback/src/given/mod.rs:212). Any new descriptor then takes its place (crates/rollback/src/given/originals.rs:218). That suits `resume`, but is done for the same command too. Read, and it fits the run.

**Fix.** A repeated command's descriptors are compared with the first launcher's before anything is touched (`Originals::difference`). Only listed pairs go on, and a file or a pipe in the place of `/dev/null` is not one.

**Cost.** That command is refused even if the job had not used the descriptor yet. `resume` goes on.

**Test.** `tests/bugs/cases/rerun-after-discarded-output-gives-half`.
