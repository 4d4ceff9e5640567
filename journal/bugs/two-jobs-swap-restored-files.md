# Two jobs swapped the files that they restored

**Showed.** Two jobs that wrote to one directory recovered at once. One halted, and the other ended with status 0 and the first one's data.

**Cause.** A file was rebuilt under `.tessellate-restoring-KEY`, and every job has the same keys.

**Fix.** A draft's name has a random part, and is logged as absent before it is made (`undo/restore/scratch.rs`). So nobody can foresee it,
and the next restore removes one that was left. Most files now need no draft at all.

**Test.** `tests/bugs/cases/two-jobs-swap-restored-files`.
