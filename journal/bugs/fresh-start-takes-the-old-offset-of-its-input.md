# `fresh-start-takes-the-old-offset-of-its-input`

**Found by** `scripts/campaign-reruns`, at seed 20271279.

**Showed.** A job counts the lines of its `<` file, and is killed before its first checkpoint. Its script is then mended to read the header first, and given again. The job starts afresh, but counts the header too. The status is 0.

**Cause.** Redirections were compared only if the job had a checkpoint. Without one, the input was moved back to where the first launcher had found it.

**Fix.** A job without a checkpoint is refused too, if it gets the same file at another offset. Nothing tells a script that has read a header from the killed job's own reading.

**Test.** `tests/bugs/cases/fresh-start-takes-the-old-offset-of-its-input`.

**Cost.** A retry loop must have the `<` on the command, as it must with a checkpoint.

The same 1,500 draws showed one more fault, at seed 20270461: a command without the job's pipe went on, changed files, and only then halted. It is now refused first.
