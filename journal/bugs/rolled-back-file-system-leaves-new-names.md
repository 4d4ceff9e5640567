# A rolled-back file system left a forgotten run's files elsewhere

**Showed.** The job's directory, its stores and the state directory went back to a snapshot together. The job made a second output beside the forgotten run's, and exited 0.

**Cause.** No witness outlasted the snapshot, and only files that the job adds to were looked at.

**Fix.** If the state directory shares the job's file system, the launcher also notes the record's revision in `/var/tmp`. A later launcher on that machine halts before it touches a file.
On another machine it is still open, as `rollback-is-unnoticed-on-another-machine`.

**Test.** `tests/bugs/cases/rolled-back-file-system-leaves-new-names`.

**Cost.** One more small synced file every 2 s, for such jobs. It is a halt, since the log that could undo those files is gone.
