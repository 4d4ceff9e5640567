# `resume-parts-a-deleted-file-from-another-users-reader`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** Another user's process reads a file that the job has deleted. After a stop and a resume the job has a copy, and the reader never gets its later lines.

**Cause.** Once the launcher has ended, only that reader has a way to the inode.

**Fix.** `/proc` shows no descriptor of another user's, but a lease is refused for any. A checkpoint asks for one on each deleted file that the job writes. If it is refused, and no descriptor that we can see explains that, the checkpoint notes a hidden user. A new launcher that cannot reach the inode then halts.

To halt for every deleted file would stop each job that has a scratch file. What no lease tells is [a limit](resume-parts-a-deleted-file-from-another-machines-reader.md).

**Cost.** That halt, even if the reader has gone since. `resume --keep-new-files` goes on.

**Test.** `tests/bugs/cases/resume-parts-a-deleted-file-from-another-users-reader`.
