# `rerun-gives-a-new-reader-nothing-after-a-file`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a job with `>out` is stopped, since the file grows too large. The user deletes it, and gives the command again with `| gzip >out.gz`. The reader gets no byte, and the status is 0. The deleted file is made again and gets the output. A warning names it, but a script goes on with an empty out.gz.

**Cause.** crates/rollback/src/restore/given.rs:45-55 sends the output on into the old file if the new descriptor is no file. That is documented for `resume` only. It does not ask `is_rerun`. Confirmed by the warning.

**Fix.** A repeated command's descriptors are compared with the first launcher's before anything is touched (`Originals::difference`). Only listed pairs go on, and a pipe in the place of a file is not one.

**Cost.** That command is refused even if the job had not used the descriptor yet. `resume` goes on.

**Test.** `tests/bugs/cases/rerun-gives-a-new-reader-nothing-after-a-file`.
