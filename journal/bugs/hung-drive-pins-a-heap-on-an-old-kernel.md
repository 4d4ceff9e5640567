# `hung-drive-pins-a-heap-on-an-old-kernel`

**Found by** the model that fixed [`hung-drive-pins-a-dead-workers-heap`](hung-drive-pins-a-dead-workers-heap.md). This is what was left of that.

**Showed.** Without `process_mrelease`, a killed worker that was stuck on its drive kept 122 MiB beside the new one's 158, on a node that may hold 160. The case hides that call with a seccomp filter.

**Cause.** Nothing else frees the memory of a process that has one thread stuck on a disk.

**Fix.** On such a kernel a worker never touches its node's store. It writes and reads through the daemon, as it does with any other. Having it unmap its heap before the kill was weighed, and not built: its threads would fault, and could report that as the program's own crash.

**Cost.** Before Linux 5.15, a node's own copy of a checkpoint also goes through a local connection, and is encrypted for that.

**Test.** `tests/bugs/cases/hung-drive-pins-a-heap-on-an-old-kernel`.
