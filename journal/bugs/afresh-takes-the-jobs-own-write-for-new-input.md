# `afresh-takes-the-jobs-own-write-for-new-input`

**Found by** a test of the operator's tools.

**Showed.** A job reads a file that was staged by a hard link, has a confirmed checkpoint, and then updates that file by its other name. Its launcher is killed. Nobody else has touched anything. The same command with --afresh-if-changed should undo the write and go on, as it does without that option. It says that the input "has changed", discards the checkpoint and the undo log, and starts afresh on the job's own half-done work. It gives 0, and the update has been applied twice. The input's first bytes are gone.

**Cause.** The inputs were judged before anything was undone, and only the exact names in the undo log were excused.

**Fix.** An input is no reason to discard a job if the log has its inode, a directory above it, or a link on the way to it (`restore/renewed.rs`). The log is read again after the input, since an earlier launcher may still be writing.
A script's run that starts afresh for a rewritten input had the same mistake, if the script had tried it before.

**Cost.** If the job and another have both changed an input, the command is refused, where it started afresh.

**Test.** `tests/bugs/cases/afresh-takes-the-jobs-own-write-for-new-input`.
