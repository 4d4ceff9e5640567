# A rollback cut off others' results

**Showed.** With `>>results`, a job that went on cut off what later jobs had appended. A recovery also gave the file a new inode, so others'
later lines were lost.

**Cause.** A file was cut to its length at the checkpoint, or replaced, whoever had written the rest.

**Fix.** Files go back in place. If the job has only ever appended to a file, and not since the checkpoint, what follows stays. If both have
appended, the end that is cut is first copied to `tessellate-set-aside-*`, with a warning. A note before each append tells the two apart
(`undo/appends.rs`).

**Test.** `tests/bugs/cases/rollback-cuts-others-results`, and `rollback/others.rs` in the origin's tests.

**Cost.** Two more system calls for each append. After a loss of power the note may be old, and the job's own bytes are then set aside too.
