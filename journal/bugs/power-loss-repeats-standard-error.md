# `power-loss-repeats-standard-error`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** The program writes a count to a file on standard error. The launcher's machine loses power when that is on disk, and the note of it in the job's directory is not. After `resume`, the file has the count twice.

**Cause.** crates/streams/src/errors.rs notes each write first, but without a sync.

**Open.** A sync of the note before each write was built, and this case then held. But 10,000 lines took 7.2 s in place of 1.0 s, on a local virtual disk, and each write would wait for as long as the job's disk is busy with a checkpoint. That was not kept, and it remains the cure. A note of whole stretches, synced ahead, would not show which of their bytes are the job's.

**Test.** `tests/bugs/cases/power-loss-repeats-standard-error`.
