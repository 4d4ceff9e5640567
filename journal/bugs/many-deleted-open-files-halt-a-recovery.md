# `many-deleted-open-files-halt-a-recovery`

**Found by** a test of files and streams.

**Showed.** With `ulimit -n 4096`, a program has 2,200 temporary files open, each unlinked at once, as `mkstemp` users do. That is within the 3,072 that it may have, and the checkpoint is committed. One node is killed. The job halts: "cannot recover: restoring .../bucket1850 (deleted): Too many open files". A new launcher can restore it, but the job does not go on unattended.

**Cause.** A recovery held each deleted file by the old epoch's descriptor and by its own, until all were ready.

**Fix.** It lets go of the one as it opens the other.

**Cost.** None.

**Test.** `tests/bugs/cases/many-deleted-open-files-halt-a-recovery`.
