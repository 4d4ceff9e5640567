# A rollback cut others' lines from a shared `>` output

**Showed.** In `pipeline.sh >log`, a worker was lost, and the line that another step had written was gone, with status 0.

**Cause.** Whose bytes are whose was noted only for a file that the job appends to.

**Fix.** It is noted for every file that the job was given open to write. If a rollback would take bytes that the job is not known to have
written, the end is set aside with a warning, as for `>>`. The launcher's own messages do not count.

**Test.** `tests/bugs/cases/rollback-cuts-others-lines-in-shared-output`.

**Cost.** An `fstat` and a small unsynced write for each write to such a file. What a child wrote there since the checkpoint cannot be told from
others' bytes, nor can anything once the undo directory is lost, so that is set aside too, in the job directory.
