# `many-locked-files-stop-checkpoints`

**Found by** a test of files and streams.

**Showed.** With `ulimit -n 4096`, a program has 2,200 files open and locked, as HDF5 and many databases have theirs. That is within the 3,072 that it may have. Every checkpoint fails with "saving the files that the job wrote: ...: Too many open files", and a killed node then halts the job.

**Cause.** rollback/src/file/mod.rs:235. The reader of a locked file must stay open, so each file takes two of the launcher's descriptors, whereas `will_open` (origin/src/files/open.rs:35) counts only those that are open at that moment. Only read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/many-locked-files-stop-checkpoints`.
