# A checkpoint was confirmed over a forgotten write error

**Showed.** The disk refused a closed file's blocks, and another process's sync was told first. After a checkpoint and a resume the job gave 0.

**Cause.** Only the exit asked the file system, through a directory that had been open since before the write. A later epoch does not have that.

**Fix.** In a job with a directory, each checkpoint that saves a file asks too. The job halts, and goes on from the checkpoint before.

**Test.** `tests/bugs/cases/checkpoint-saves-a-forgotten-write-error`.

**Cost.** Such a checkpoint waits for all that is unwritten on the local disks where the program has written.
