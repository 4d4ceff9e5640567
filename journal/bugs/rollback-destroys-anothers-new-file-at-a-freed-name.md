# `rollback-destroys-anothers-new-file-at-a-freed-name`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** After a checkpoint the job moves `inbox/sample` away. Another process puts the next sample at that name, and syncs it. A worker is killed. The rollback moves the first sample back over the second, which is then nowhere. Status 0, and no warning.

**Cause.** crates/rollback/src/restore/names.rs:73 and :92. `place_file` and `clear` remove whatever file has the name, without asking whether the job ever knew its inode. Read; the outcome fits it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/rollback-destroys-anothers-new-file-at-a-freed-name`.
