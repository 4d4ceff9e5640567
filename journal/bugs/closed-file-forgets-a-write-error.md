# A closed file forgot that a write had failed

**Showed.** The program closed a file, whose blocks the device then refused. Another process synced it, and was told. The job gave 0.

**Cause.** Our own sync opened the file anew, and so heard only of errors that nobody had been told of.

**Fix.** A directory is kept open on each local disk where the program writes, and the exit of a job with a directory syncs through that. If the program has been told of a failure
itself, its own status stands.

**Test.** `tests/bugs/cases/closed-file-forgets-a-write-error`.

**Cost.** That exit waits for all that is unwritten on those disks, and anybody's failed write there halts it. They cannot be unmounted while the job runs.
