# `command-repeats-its-standard-error-on-a-pipe`

**Found by** the author of the rule, who left it in the manual with no case.

**Showed.** With `--rerun-children`, a command's count came twice on a pipe after a recovery.

**Cause.** Commands wrote to the pipe themselves.

**Fix.** They get a pipe of ours, and their lines go the same way as the program's: see [the rule](../failures/standard-error.md).

**Cost.** A checkpoint waits until the reader has taken their lines. A process that outlives the launcher has lost that pipe.

**Test.** `tests/bugs/cases/command-repeats-its-standard-error-on-a-pipe`.
