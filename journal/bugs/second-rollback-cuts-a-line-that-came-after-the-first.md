# `second-rollback-cuts-a-line-that-came-after-the-first`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** After its checkpoint the job appends to an older, shared file. A worker is killed, and the file goes back. Another process appends a line, and then the job appends its own again. A second worker is killed. The other's line is in no file. Status 0, and no warning. Two resumes do the same.

**Cause.** crates/rollback/src/tracker/ledger.rs:296 starts the new epoch's Tail at the file's present length, as if all before that were in the copy. But the copy is the first epoch's, which is shorter. So restore/patch.rs:234 (would_lose) sees none of others' bytes in what it cuts. Read; the outcome fits it.

**Fix.** If a file has grown or been written by others since an earlier rollback, the whole end that it loses is set aside.

**Test.** `tests/bugs/cases/second-rollback-cuts-a-line-that-came-after-the-first`.
