# `waiting-threads-halt-a-program-that-fills-its-descriptors`

**Found by** a test of the changes to limits after 0.4.0.

**Showed.** Under `ulimit -n 1024`, a program keeps its buckets open and closes the oldest on `EMFILE`, while 64 threads wait in a read of a pipe. The job halts, on two nodes and with no fault. On 16 nodes or more it halts with no pool at all. Release 0.4.0 finishes both.

**Cause.** Since the fix of `many-nodes-take-the-programs-descriptors`, the launcher's own descriptors must fit in an eighth of the limit (crates/origin/src/files/quota.rs:44). The lines alone may take that eighth (crates/worker/src/origin/lines.rs:24). Read, and the control fits.

**Fix.** Lines may take a 32nd of the limit, and no longer an eighth. The program's share is [fixed at the start](many-nodes-take-the-programs-descriptors.md) from what the launcher needs for its nodes, so it gets `EMFILE` before the launcher is short.

**Cost.** Under a hard limit of 1,024 there are 16 lines in place of 64. Further calls use the mesh.

**Test.** `tests/bugs/cases/waiting-threads-halt-a-program-that-fills-its-descriptors`.
