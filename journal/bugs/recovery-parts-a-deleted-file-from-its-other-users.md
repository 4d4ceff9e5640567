# `recovery-parts-a-deleted-file-from-its-other-users`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A job makes a file, another process opens it, and the job deletes it. After a drain, a recovery or a resume the job has a copy. The other never gets its later lines.

**Cause.** A deleted file kept its inode only if a cut had seen another process that could write it.

**Fix.** The launcher keeps every deleted file that the job still has open from one epoch to the next, whoever else may have it. It stays as it is if the job has not written it since the checkpoint, and otherwise goes back in place. A new launcher reaches it through any process of the user's that has it open. If both the job and others have written it, the job halts.

For users that `/proc` does not show, see [`recovery-parts-a-closed-deleted-file-from-its-reader`](recovery-parts-a-closed-deleted-file-from-its-reader.md) and [`resume-parts-a-deleted-file-from-another-users-reader`](resume-parts-a-deleted-file-from-another-users-reader.md).

**Cost.** That halt. `resume --keep-new-files` goes on.

**Test.** `tests/bugs/cases/recovery-parts-a-deleted-file-from-its-other-users`.
