# `write-between-proof-and-cut-is-lost`

**Found by** a check of a record against the promises.

**Showed.** On a local disk, the job adds to a file of its own after its checkpoint, and a worker is killed. The rollback proves that the end is the job's, and strace delays its `ftruncate`. Another process appends a line meanwhile. The line is cut off with no copy or warning, and the status is 0. The known issues admit that only on a file server.

**Cause.** crates/rollback/src/restore/patch.rs:210 cuts a file that the job has opened without O_APPEND with a plain `set_len`. The other branches take a lease or take out a range. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/write-between-proof-and-cut-is-lost`.
