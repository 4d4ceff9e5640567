# `keyed-segment-is-private-to-the-job`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** Another program has a System V segment with the key 42, which holds 100. The job calls `shmget` with that key and IPC_CREAT, adds 5 and prints the total. It prints 5, and the real segment still holds 100. There is a warning, but the status is 0.

**Cause.** crates/linux/src/memory/segments.rs:39. Keys are looked up only among the job's own segments. Confirmed by the warning.

**Fix.** The job halts if the launching machine has a segment with that key, before the call returns. Otherwise the key is reserved there by a segment of one byte, for as long as the job has it, and again at a restore. Semaphores and segments now share that code (`sys/src/process/keys.rs`). A keyed segment still ends with the job, with a warning, where Linux would leave it for a later program.

**Test.** `tests/bugs/cases/keyed-segment-is-private-to-the-job`.

**Cost.** A job that wants a key which is in use halts, where it used to get a private segment.
