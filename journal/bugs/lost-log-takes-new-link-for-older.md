# lost-log-takes-new-link-for-older

**Showed.** With the undo log lost, `resume` called a new hard link to the job's own named pipe "older". It was kept, and the program failed with `EEXIST`.
The fault campaign's inventory met that now and then.

**Cause.** [The list of what was only moved](lost-log-invites-deleting-moved-data.md) took whatever was born before the cut for the only copy, unless it was a saved regular file.

**Fix.** The pipes and symbolic links that the checkpoint holds count as saved too.

**Test.** `tests/bugs/cases/lost-log-takes-new-link-for-older`.
