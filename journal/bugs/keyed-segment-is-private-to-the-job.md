# `keyed-segment-is-private-to-the-job`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** Another program has a System V segment with the key 42, which holds 100. The job calls `shmget` with that key and IPC_CREAT, adds 5 and prints the total. It prints 5, and the real segment still holds 100. There is a warning, but the status is 0.

**Cause.** crates/linux/src/memory/segments.rs:39. Keys are looked up only among the job's own segments. Confirmed by the warning.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/keyed-segment-is-private-to-the-job`.
