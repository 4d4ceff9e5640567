# `deleted-shared-log-halts-a-recovery`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. The job and another process both append to a log, which somebody has deleted. Both have added a line since the checkpoint. A node is lost. The job halts: "log (deleted): another process has written to it since the checkpoint". cf150497 went on, and so does this release if the log has its name. The journal names this halt as the fix's cost, but here the job only appends, and cannot read the file.

**Cause.** rollback/src/restore/nameless.rs `keep_deleted_files`: the `bail!` does not excuse `is_appended`. Only read.

**Fix.** The job first went on in a copy, which [parted the file from its readers](recovery-parts-a-closed-deleted-file-from-its-reader.md). So it halts again, with the file unchanged, and `resume --keep-new-files` goes on.

**Test.** `tests/bugs/cases/deleted-shared-log-halts-a-recovery`.
