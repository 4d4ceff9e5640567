# `first-append-hides-anothers-line-in-redirected-output`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job has >out, and has not written it by its checkpoint. Another process appends a line. The job then opens /dev/stdout to append, and adds its own. A worker is killed. The other's line is in no file. Status 0, and no warning.

**Cause.** crates/rollback/src/tracker/ledger.rs:296 starts the Tail at the present length, though the checkpoint has the file empty. Read; the outcome fits it.

**Fix.** The notes of a given file's end carry over to its first append.

**Test.** `tests/bugs/cases/first-append-hides-anothers-line-in-redirected-output`.
