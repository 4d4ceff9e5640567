# `power-loss-repeats-standard-error`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** The program writes a count to a file on standard error. The launcher's machine loses power when that is on disk, and the note of it in the job's directory is not. After `resume`, the file has the count twice.

**Cause.** crates/streams/src/errors.rs notes each write first, but without a sync.

**Fix.** The note is synced before each write. A note of whole stretches, synced ahead, would not show which of their bytes are the job's.

**Cost.** Each write to a file on standard error waits for the job's disk, also while that is busy with a checkpoint. On a local virtual disk, 10,000 lines took 7.2 s in place of 1.0 s. A pipe has no such cost, and nor has `2>&1` into standard output's file.

**Test.** `tests/bugs/cases/power-loss-repeats-standard-error`.
