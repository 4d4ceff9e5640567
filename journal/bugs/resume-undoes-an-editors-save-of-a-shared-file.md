# `resume-undoes-an-editors-save-of-a-shared-file`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job appends one line to an older, shared file, closes it, and is stopped with a checkpoint. Somebody adds a line with sed -i, or any editor that saves by a rename. resume has nothing to undo, but sets that version aside, with a warning, and brings the old one back. Status 0. The same edit in place stays, or halts the job.

**Cause.** crates/rollback/src/restore/others.rs:408 leaves an untouched name to others only if the launcher has lived (may_be_left). Read; the outcome fits it.

**Fix.** `resume` halts if an older file that the job had written and closed has been replaced by a newer one.

**Test.** `tests/bugs/cases/resume-undoes-an-editors-save-of-a-shared-file`.

**Cost.** That halt. `--keep-new-files` goes on with the new file.
