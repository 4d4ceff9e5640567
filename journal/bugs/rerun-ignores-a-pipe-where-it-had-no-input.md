# `rerun-ignores-a-pipe-where-it-had-no-input`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a job has /dev/null as standard input, as in a batch script whose `zcat reads.gz |` was forgotten. It is stopped before it has read anything. The command is given again with the pipe. It should read the pipe, or be refused. It goes on with /dev/null, ignores the pipe, prints the answer for no input and ends with status 0. There is no warning.

**Cause.** a job's identity has only those inputs that are regular files (crates/tessellate/src/venue.rs:189). A descriptor that was a device is silently opened again by its name, whatever the new launcher has there (crates/rollback/src/given/originals.rs:221). Read, and it fits the run.

**Fix.** A repeated command's descriptors are compared with the first launcher's before anything is touched (`Originals::difference`). Only listed pairs go on, and a pipe in the place of `/dev/null` or a terminal is not one.

**Cost.** That command is refused even if the job had not used the descriptor yet. `resume` goes on.

**Test.** `tests/bugs/cases/rerun-ignores-a-pipe-where-it-had-no-input`.
