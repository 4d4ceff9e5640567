# `recovery-parts-a-reused-name-from-its-reader`

**Found by** a check of a record against the promises.

**Showed.** On a local disk, a job makes a file after its checkpoint, and another process opens it to read. A worker is killed. The job ends with status 0 and no warning, and the reader has a part of the lines and a clean end. That is so if the name has had another file since the checkpoint, as when each part is written to `tmp` and renamed, or a log is rotated. So it is if the job has renamed the file and goes on writing it.

**Cause.** A file was kept for its readers by its present name alone. So it was given up if that name had had another file since the checkpoint, or if the job had renamed it.

**Fix.** It is kept by the name that it was made with, and by how many files the job had made so since the checkpoint. If it never gets back to the name at which a reader has it, [the job halts](reader-of-a-file-that-never-comes-back-gets-a-part.md).
The case no longer accepts a halt.

**Cost.** A name in memory for each file that the job makes, until the next commit.

**Test.** `tests/bugs/cases/recovery-parts-a-reused-name-from-its-reader`.
