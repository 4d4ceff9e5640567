# A job's own output was on a failed disk, and it ended with 0

**Showed.** A job without checkpoints wrote to another disk than its working directory's. That disk failed, and the job warned and recorded status 0.

**Cause.** Such a job tracks no files, so its own disk passed for [an unrelated one](unrelated-disk-holds-up-the-job.md).

**Fix.** It notes a directory on each device where it is given or opens a file to write. If one of those cannot be synced, it halts.

**Test.** `tests/bugs/cases/own-output-on-a-failed-disk-gets-status-0`.

**Cost.** Its end waits for those file systems, network ones too.
