# `hung-drive-pins-a-dead-workers-heap`

**Found by** a model that wrote none of the code, testing disks and power cuts.

**Showed.** Each of four nodes holds 100 MiB, and may hold 160. The drive of node 1 hangs. The next checkpoint leaves it out, as it should. Node 2 is then drained. The old worker of node 1 is killed, but keeps its whole heap for as long as the drive hangs. The new one loads its share beside it, so the node holds nearly twice its budget. On a node that is more than half full, the kernel or Slurm would have to kill the new worker. That was not tried.

**Cause.** The thread that writes a stripe is left behind in the worker (crates/store/src/disk/spool.rs:44). Its direct write cannot be interrupted, so it outlives SIGKILL, and keeps the address space. Confirmed: that one thread is in state D, with all of the memory.

**Fix.** The daemon calls `process_mrelease` on each worker that it kills. Linux before 5.15 lacks that call: see [`hung-drive-pins-a-heap-on-an-old-kernel`](hung-drive-pins-a-heap-on-an-old-kernel.md).

**Test.** `tests/bugs/cases/hung-drive-pins-a-dead-workers-heap`.
