# `program-at-its-share-of-descriptors-stops-checkpoints`

**Found by** a test of the changes to limits after 0.4.0.

**Showed.** Under `ulimit -n 1024`, on 12 nodes, a program opens 740 files, which is within its share, and 64 threads then wait in a read of a pipe. Each checkpoint fails with "Too many open files". Release 0.4.0 takes them.

**Cause.** Since the fix of `many-nodes-take-the-programs-descriptors`, the program may open files until an eighth of the limit is free (crates/origin/src/files/quota.rs:44). Lines that are opened later take up to that whole eighth (crates/worker/src/origin/lines.rs:24). Read, and the control fits.

**Fix.** The same as for [`waiting-threads-halt-a-program-that-fills-its-descriptors`](waiting-threads-halt-a-program-that-fills-its-descriptors.md): there are fewer lines, and the program's share leaves room for all of them and for a checkpoint.

**Test.** `tests/bugs/cases/program-at-its-share-of-descriptors-stops-checkpoints`.
