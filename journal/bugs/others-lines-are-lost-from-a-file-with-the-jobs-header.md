# `others-lines-are-lost-from-a-file-with-the-jobs-header`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The job writes a header with fopen "w", and from then on only appends, with "a". Another process appends too. After a checkpoint both append, and a worker is killed. The other's lines since the checkpoint are neither in the file nor set aside. Status 0, and no warning.

**Cause.** crates/rollback/src/tracker/ledger.rs:255. A file gets a `tail` only at the job's first write, or while it is empty. After one write without O_APPEND it never has one again, and each append counts as `Deed::Wrote`. Then neither `may_end_in_others_bytes` (crates/rollback/src/restore/patch.rs:82) nor, for a file of the job's making, `may_hold_others_writes` is true. Read, and confirmed by the first trial, whose header is appended.

**Fix.** The file's length and time are compared around each write of the job's, and at the restore. If another has written, whatever goes back is set aside first. See [the design](../failures/files-beside-others.md).

**Cost.** Two `statx` calls and two unsynced notes for each write that reaches the launcher.

**Test.** `tests/bugs/cases/others-lines-are-lost-from-a-file-with-the-jobs-header`.
