# `rerun-ignores-where-its-input-begins`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** `for i in 1 2 3; do tessellate run -- tool >out.$i; done <records`, where each run takes the next record. The second run is stopped, and the script is given again. Its first run has the file at offset 0, but goes on with the job that began at the second record, and moves the shell's offset past that. So every output has the wrong record, and the first record is never used. The status is 0, with no warning. `{ read header; tessellate run ...; } <file`, given after a run without the `read`, is the same case.

**Cause.** a `<` file is known only by its name (crates/tessellate/src/venue.rs:184-194). The first offset is recorded (crates/rollback/src/given/originals.rs:71), but the same command is never compared with it. Read, and it fits the run.

**Fix.** A repeated command's descriptors are compared with the first launcher's before anything is touched (`Originals::difference`). Only listed pairs go on, and a `<` file must have the offset that it first had.

**Cost.** A loop that retries the command must put the `<` on the command, and not on the loop.

**Test.** `tests/bugs/cases/rerun-ignores-where-its-input-begins`.
