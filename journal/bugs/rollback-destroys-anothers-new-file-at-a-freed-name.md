# `rollback-destroys-anothers-new-file-at-a-freed-name`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** After a checkpoint the job moves `inbox/sample` away. Another process puts the next sample at that name, and syncs it. A worker is killed. The rollback moves the first sample back over the second, which is then nowhere. Status 0, and no warning.

**Cause.** crates/rollback/src/restore/names.rs:73 and :92. `place_file` and `clear` remove whatever file has the name, without asking whether the job ever knew its inode. Confirmed by the fix.

**Fix.** The log names the inode of everything that the job makes. One function frees a name, and sets aside whatever it cannot prove to be the job's. So it is for another's file that the job has since moved or deleted.

**Cost.** One more sync of the log for each file that the job makes.

**Test.** `tests/bugs/cases/rollback-destroys-anothers-new-file-at-a-freed-name`.
