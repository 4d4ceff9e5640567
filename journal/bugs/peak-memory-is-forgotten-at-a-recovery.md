# `peak-memory-is-forgotten-at-a-recovery`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The program uses 64 MiB, frees it, and prints `ru_maxrss` at its end, as aligners and assemblers do. After a checkpoint a worker is killed. The peak falls from 66 MiB to 2 MiB, which Linux never does.

**Cause.** crates/paging/src/memory/frames.rs:27. Each epoch's workers count their peak from zero. The checkpoint holds the old one, but crates/launcher/src/epoch/supervisor/mod.rs:116 replaces that with their sum. Read; the outcome fits it.

**Fix.** A checkpoint holds each node's peak, and the job's from earlier epochs. The larger is a floor for later answers, as is an adopted process's own peak.

**Test.** `tests/bugs/cases/peak-memory-is-forgotten-at-a-recovery`.
