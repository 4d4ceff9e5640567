# `recovery-parts-a-deleted-file-from-its-other-users`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A job makes a file, another process opens it, and the job deletes it. After a drain, a recovery or a resume the job has a copy. The other never gets its later lines.

**Cause.** A deleted file kept its inode only if a cut had seen another process that could write it.

**Fix.** The launcher keeps every deleted file that the job still has open from one epoch to the next, whoever else may have it. It stays as it is if the job has not written it since the checkpoint, and otherwise goes back in place. A new launcher reaches it through any process of the user's that has it open. If both the job and others have written it, the job halts.

No way leads to one whose users are all another user's or another machine's, once the launcher has gone. Nor is one kept that the job has closed since its checkpoint, since that would hold the room of every scratch file. Those still come back as copies: see [`resume-parts-a-deleted-file-from-another-users-reader`](resume-parts-a-deleted-file-from-another-users-reader.md).

**Cost.** That halt. `resume --keep-new-files` goes on.

**Test.** `tests/bugs/cases/recovery-parts-a-deleted-file-from-its-other-users`.
