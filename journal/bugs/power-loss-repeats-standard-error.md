# `power-loss-repeats-standard-error`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** The program writes a count to a file on standard error. The launcher's machine loses power when that is on disk, and the note of it in the job's directory is not. After `resume`, the file has the count twice.

**Cause.** crates/streams/src/errors.rs notes each write first, but without a sync.

**Fix.** At first the note was synced before each write, which [crawled](many-lines-on-standard-error-crawl.md). Now only the first after a cut is, so [later lines may repeat](unnoted-line-repeats-on-standard-error.md): see [the rule](../failures/standard-error.md).

**Test.** `tests/bugs/cases/power-loss-repeats-standard-error`.
