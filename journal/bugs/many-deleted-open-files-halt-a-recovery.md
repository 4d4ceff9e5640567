# `many-deleted-open-files-halt-a-recovery`

**Found by** a test of files and streams.

**Showed.** With `ulimit -n 4096`, a program has 2,200 temporary files open, each unlinked at once, as `mkstemp` users do. That is within the 3,072 that it may have, and the checkpoint is committed. One node is killed. The job halts: "cannot recover: restoring .../bucket1850 (deleted): Too many open files". A new launcher can restore it, but the job does not go on unattended.

**Cause.** rollback/src/restore/nameless.rs:51 and content.rs:211. A recovery holds each deleted file by the old epoch's descriptor, and again as `Staged::held_open`, whereas `will_open` (origin/src/files/open.rs:35) counts one. Only read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/many-deleted-open-files-halt-a-recovery`.
