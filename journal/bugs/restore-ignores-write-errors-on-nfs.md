# A restore put a half-written copy in a good file's place

**Showed.** Over its quota on NFS, a resumed job exited 0 with half of a synced file turned to zeroes.

**Cause.** NFS reports a lack of room only at a sync or a close, and the restore did neither before it renamed its copy.

**Fix.** Every file that a restore fills is synced before it takes a name. So is every copy that is kept in the undo directory, with or without a job
directory. An error halts the job, and leaves the good file alone.

**Test.** `tests/bugs/cases/restore-ignores-write-errors-on-nfs`.

**Cost.** A restore waits for each rebuilt file to reach the disk.
