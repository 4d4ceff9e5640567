# `deleted-shared-log-halts-a-recovery`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. The job and another process both append to a log, which somebody has deleted. Both have added a line since the checkpoint. A node is lost. The job halts: "log (deleted): another process has written to it since the checkpoint". cf150497 went on, and so does this release if the log has its name. The journal names this halt as the fix's cost, but here the job only appends, and cannot read the file.

**Cause.** rollback/src/restore/nameless.rs `keep_deleted_files`: the `bail!` does not excuse `is_appended`. Only read.

**Fix.** A deleted file that the job only appends to halts nothing. If others have written it too, it goes on in a copy, as it used to, and their lines stay in the old inode.

**Test.** `tests/bugs/cases/deleted-shared-log-halts-a-recovery`.
