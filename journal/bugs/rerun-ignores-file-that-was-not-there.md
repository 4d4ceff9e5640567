# A file that was not there went unchecked

**Showed.** A program looked for a file in vain, or listed the working directory. The file was made during a stop, and the same command gave the answer without it.

**Cause.** Absent names were not kept, and listings only of directories that the command named.

**Fix.** Both are kept (`undo/inputs/searches.rs`). A name that the job tried once to open refuses the same command at once. One that it only asked for, or tried again, may be one that it waits for: the job goes on, and halts at its end if it has not looked again. A requeue and `resume` go on regardless.

**Test.** `tests/bugs/cases/rerun-ignores-file-that-was-not-there`.

**Cost.** Each look-up costs a few more calls. Any new name in a listed directory refuses the same command, unless it is hidden or a scheduler's log, or the directory is one like `/tmp`.
