# `resume-parts-a-deleted-file-from-another-users-reader`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** Another user's process reads a file that the job has deleted. After a stop and a resume the job has a copy, and the reader never gets its later lines.

**Cause.** Once the launcher has ended, only that reader has a way to the inode.

**Open.** [Every inode that can be reached is now kept](recovery-parts-a-deleted-file-from-its-other-users.md). Linux shows neither another user's descriptors nor another machine's, and gives no name to a file that has lost its last. To halt for every deleted file would stop each job that has a scratch file, which is promised to go on.

**Test.** `tests/bugs/cases/resume-parts-a-deleted-file-from-another-users-reader`.
