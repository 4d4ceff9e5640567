# `same-command-starts-afresh-while-its-disk-is-away`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** A job has its directory on a scratch disk, and its output elsewhere. It is stopped with a confirmed checkpoint. The same command comes, as from a requeue, while that disk is not mounted. The state directory names an unfinished job at that very path, and the nodes have its checkpoint. It should be refused. It makes the directory in the bare mount point, starts afresh without a word, appends the first half again, and exits 0.

**Cause.** `make_way` (crates/launcher/src/earlier.rs:92) looks only in the directory, and never asks `StateFiles::unfinished`. Read, and the outcome fits.

**Fix.** The state directory notes where each job's file system was mounted. A command whose directory holds no job is refused, before it makes anything, if an unfinished job was there and nothing is mounted at that place now. A directory that has been deleted from a mounted disk still starts afresh.

**Test.** `tests/bugs/cases/same-command-starts-afresh-while-its-disk-is-away`.
