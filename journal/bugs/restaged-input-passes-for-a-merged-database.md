# `restaged-input-passes-for-a-merged-database`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A script copies a binary input into place. Its job locks that while it reads, as HDF5 does, and writes reads.h5.counts. The launcher is killed, and the script is run again. The input has the same bytes, so the job should go on, and did before 8f31c0c5. It halts: "another process has changed reads.h5, and may have put in it what the job has written to reads.h5.counts".

**Cause.** crates/rollback/src/restore/turns.rs:301 (`check_merged_logs`) takes any output whose name begins with a locked file's for its log, and any new time for a merge. Read; the message confirms it.

**Fix.** A log is known by its ending: `wal`, `shm` or `journal`.

**Test.** `tests/bugs/cases/restaged-input-passes-for-a-merged-database`.
