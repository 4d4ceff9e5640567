# `rollback-loses-anothers-link-that-the-job-took`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** Orders come as a symbolic link, next, which the job reads and removes. After its checkpoint it serves one, and then a second that comes under the same name. A worker is killed. The first link comes back, the second is nowhere, and the sum is 1, not 3. Status 0, and no warning.

**Cause.** crates/rollback/src/tracker/ledger.rs:194 logs a name again only for a regular file. restore/adrift.rs:52 likewise drops all but files, so links and directories that others put in a new directory of the job's should go the same way. Read; the outcome fits it.

**Fix.** The log has each link that the job removes and did not make. A rollback sets aside those that do not come back anyway.

**Test.** `tests/bugs/cases/rollback-loses-anothers-link-that-the-job-took`.
