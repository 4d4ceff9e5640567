# `same-command-loses-results-on-standard-error`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The program writes a count to standard error, as bowtie2 does, with `2>err`. The job is stopped, and the same command is given again, so the shell empties err. Status 0, no warning, and the count is nowhere. With `>out` it would be back. The earlier build does the same: 0af4f7d7 mended only the repeat.

**Cause.** crates/streams/src/errors.rs notes only hashes of what came after the cut. No checkpoint holds what came before it. Read.

**Fix.** The job's directory keeps a copy of what the program writes to that file, and each cut notes where its last bytes are. If they have gone when the job goes on, its standard error gets the copy first.

**Cost.** One more write for each to standard error, and three syncs after a checkpoint that follows one. Beyond 64 MiB there is only a warning. What a command wrote there is not in the copy.

**Test.** `tests/bugs/cases/same-command-loses-results-on-standard-error`.
