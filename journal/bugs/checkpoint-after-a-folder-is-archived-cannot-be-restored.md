# `checkpoint-after-a-folder-is-archived-cannot-be-restored`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The job finishes `batch-1/result`, in a directory that was there before, and goes on to `batch-2`. After a checkpoint its owner moves `batch-1` to an archive. A later checkpoint is confirmed, and a worker is killed. The job halts: "batch-1 is missing". So does `resume`, and neither says how to go on. Every later checkpoint is as useless.

**Cause.** crates/rollback/src/tracker/cut.rs:210 keeps the name of a settled file without looking at it, while line 328 does look, and drops its directory from those to be made again. So the image has a file with no directory, and crates/rollback/src/restore/content.rs:323 gives up. Confirmed by the fix.

**Fix.** Each cut looks at every name, and drops those that have gone.

**Cost.** None.

**Test.** `tests/bugs/cases/checkpoint-after-a-folder-is-archived-cannot-be-restored`.
