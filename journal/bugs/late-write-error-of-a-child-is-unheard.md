# A late error of a child's write was not heard

**Showed.** A thin volume refused a child's blocks after the child had ended. The job gave 0.

**Cause.** The error of the first `syncfs` was passed over, since it may be about anybody's write.

**Fix.** `output::Disks` opens a directory on each file system that the job uses before a child starts, and syncs through that. Any error then halts the job, even if another
process's sync was told first. A network file system is synced once beforehand, which clears older errors of other users. A job without a directory does all this too,
if a child has dirtied a page. Without checkpoints, each file that the program wrote is asked for its error at the exit.

**Test.** `tests/bugs/cases/late-write-error-of-a-child-is-unheard`.

**Cost.** Somebody else's failed write on that file system, on this machine, can halt a job whose child has run since the last checkpoint. The first child after each checkpoint
waits for a sync of the job's network file systems.
