# A resume before the first checkpoint forgot the redirections

**Showed.** `resume` started the program again with its own descriptors, so it read `/dev/null`, or wrote nowhere, with status 0.

**Cause.** Nothing recorded what the first launcher had been given.

**Fix.** The job's record holds what each descriptor was (`given/originals.rs`). A later launcher opens a file again by its name, at its offset, and treats a pipe as a pipe, so that it halts if an earlier one has read from it.

**Test.** `tests/bugs/cases/resume-before-checkpoint-forgets-redirections`.

**Cost.** The record has a new field. Such a `resume` now halts, as it does after a checkpoint, if its output is another file that is not empty.
