# `join-fails-beside-a-dead-disk`

**Found by** the check of every promise.

**Showed.** A job has two machines, and one's disk is dead. The `join` of a third fails, so the job has no new checkpoint until that disk is mended.

**Cause.** A node joins at a checkpoint, and can lend its disk for that. But the members' stores were listed first. One of the last two is never left out, so that failed before anything was borrowed.

**Fix.** If that listing fails for a bad disk, the newcomer's is borrowed, and the bad one can then be left out (`Coordinator::replace_disk`). It costs nothing.

**Test.** `tests/bugs/cases/join-fails-beside-a-dead-disk`.
