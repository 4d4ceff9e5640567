# `limit-set-after-a-recovery-misses-a-node`

**Found by** a model that tested the core and wrote none of it.

**Showed.** a forked helper with a limit of its own is alive at a recovery, and then ends. The program starts threads, lowers its own limit to 500 MiB, and each thread asks for 600. Without the recovery all are refused, as on Linux. With it, those on the other nodes are granted, with status 0.

**Cause.** MEMORY_TERMS can go off again at the origin (origin/src/process/mod.rs, FindTelltales), but `on_new_code` (worker/src/guest/telltales.rs:36) tells the others only of what its own node did not know. Node 0 asked while the helper lived, and the rest after. Read, and it fits the control.

**Fix.** Whoever sets terms tells every node, whatever its own knows.

**Cost.** A round trip to all nodes for each change of such a limit, or of `mlockall`.

**Test.** `tests/bugs/cases/limit-set-after-a-recovery-misses-a-node`.
