# `rollback-loses-lines-of-a-step-that-shares-its-output`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** A script runs the job and another step side by side, as `{ job & other & } >out`. A worker is killed six times. Some of the other's lines are neither in the file nor set aside, and the file usually has thousands of zero bytes among its lines. Status 0.

**Cause.** crates/rollback/src/restore/patch.rs:161 to 166. The end is copied, the file is cut, and only then is the shared offset moved back. A write in between is lost, or lands beyond the end and leaves a hole. crates/origin/src/files/saved/rebuild.rs:290 moves the offset back once more, much later, so all that the other wrote during the restore is overwritten. Confirmed by the fix.

**Fix.** If a process beside the launcher has the output open, their description appends while the end is taken out as a range, and its offset is then moved only to the end.

**Cost.** Where no range can be taken out, the job halts if the file grows during 200 ms. A step that writes in the microseconds after that could still lose a line.

**Test.** `tests/bugs/cases/rollback-loses-lines-of-a-step-that-shares-its-output`.
