# `drain-parts-a-deleted-file-from-its-writer`

**Found by** a model that tested the operator's tools and wrote none of them.

**Showed.** a job opens and unlinks a file that another process is still writing. A node is drained. The job should read all 100 lines. It reads the 50 from before the drain, and gives 0. A small shared mapping of an unlinked file, as after shm_unlink, is parted both ways too.

**Cause.** origin/src/files/saved/capture.rs:118 marks it an orphan, and each epoch makes those anew, though others have the old inode. Only read.

**Fix.** A cut looks once for other writers of a deleted file that the job can read. If it has any, the launcher keeps the inode, and a restore leaves it as it is. If that cannot be, since the launcher is new or the job has written the file since, the job halts. Only processes that `/proc` shows are seen. None is looked for if the job made the file, has not mapped it, and has seen no other's write.

**Cost.** One search of `/proc` at such a cut. After the halt, `resume --keep-new-files` goes on with a copy. A field in format 4.

**Test.** `tests/bugs/cases/drain-parts-a-deleted-file-from-its-writer`.
