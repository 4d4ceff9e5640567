# `rollback-loses-lines-of-a-step-that-shares-its-output`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** A script runs the job and another step side by side, as `{ job & other & } >out`. A worker is killed six times. Some of the other's lines are neither in the file nor set aside, and the file usually has thousands of zero bytes among its lines. Status 0.

**Cause.** crates/rollback/src/restore/patch.rs:161 to 166. The end is copied, the file is cut, and only then is the shared offset moved back. A write in between is lost, or lands beyond the end and leaves a hole. crates/origin/src/files/saved/rebuild.rs:290 moves the offset back once more, much later, so all that the other wrote during the restore is overwritten. Read; the outcome fits it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/rollback-loses-lines-of-a-step-that-shares-its-output`.
