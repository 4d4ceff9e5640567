# `recovery-parts-a-reused-name-from-its-reader`

**Found by** a check of a record against the promises.

**Showed.** On a local disk, a job makes a file after its checkpoint, and another process opens it to read. A worker is killed. The job ends with status 0 and no warning, and the reader has a part of the lines and a clean end. That is so if the name has had another file since the checkpoint, as when each part is written to `tmp` and renamed, or a log is rotated. So it is if the job has renamed the file and goes on writing it.

**Cause.** crates/rollback/src/restore/readers.rs `keep_for_readers` keeps a file for its readers by its name alone. So it gives up at line 29 if the name had a file at the checkpoint, at line 33 if the file was renamed, and at line 55 if it `has_namesake`. The file is then removed in silence, though the reader can be seen. Only read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/recovery-parts-a-reused-name-from-its-reader`.
