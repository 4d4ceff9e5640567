# `standby-declines-a-disk-without-attributes`

**Found by** the model that fixed [`standby-declines-a-second-shared-disk`](standby-declines-a-second-shared-disk.md). This is what was left of that.

**Showed.** A job worked on a shared file system that names no server and has no extended attributes. It warned at its start, and no node took it over.

**Cause.** Only an attribute could show that such a file system is shared. A file of ours would be in the program's way.

**Fix.** The launcher touches the directory, and its new change time is the token. The job may soon change that, so every node looks before the job starts. The brief lists the mounts that showed it, each with its machine's boot id (`hostfs/src/world/sighting.rs`). A time that did not move, or has no fraction of a second, proves nothing. A node that joins or restarts later has no sighting, and declines.

**Cost.** Such a job's start waits for one process on every node, and for 10 s at most. That directory's times of access and change move.

**Test.** `tests/bugs/cases/standby-declines-a-disk-without-attributes`.
