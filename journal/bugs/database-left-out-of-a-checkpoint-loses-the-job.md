# `database-left-out-of-a-checkpoint-loses-the-job`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job and another process take turns at a table of 50 MB, under its flock. A checkpoint is confirmed while the other writes. The other ends, and only the job writes again. A worker is killed. The job halts, and must start afresh.

**Cause.** crates/rollback/src/file/saving.rs:176 does without the torn file, and restore/others.rs:228 then refuses. Confirmed by the message.

**Fix.** As for `write-to-a-database-that-was-left-out-halts-for-good`.

**Test.** `tests/bugs/cases/database-left-out-of-a-checkpoint-loses-the-job`.
