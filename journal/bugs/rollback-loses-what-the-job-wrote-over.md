# `rollback-loses-what-the-job-wrote-over`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job makes a mailbox file. After its checkpoint, another process writes a request there. The job reads it, and clears it by writing over it in place. A worker is killed. The request is never served, and is in no file. Status 0, and no warning, though the launcher had seen and logged the other's write.

**Cause.** crates/rollback/src/tracker/others.rs:52 keeps others' bytes only when the job cuts the file, not when it writes over them. Read; the outcome fits it.

**Fix.** Once others have written a file, the bytes that the job writes over are first copied to the undo directory, and a rollback sets them aside. For a locked file it halts.

**Test.** `tests/bugs/cases/rollback-loses-what-the-job-wrote-over`.

**Cost.** Those copies, until the next checkpoint. Only the first is synced.
