# `trimmed-log-repeats-a-killed-runs-line`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION of a5fbbc9a. The script keeps the last 3 lines of its log, which are all of one width, and gives `tessellate run -- tool >>log`. The launcher is killed before any checkpoint. The same script gives status 0, and the killed run's line stays, so it is there once too often. The build before undid it. With lines of other widths the command is now refused.

**Cause.** restore/begun.rs:71 takes any file of the old length for a new front, without asking whether it has the job's lines. Only read.

**Fix.** With no checkpoint, nothing has the job's lines to compare with. So such a file is refused whatever its length.

**Cost.** A new banner in front of `>>` refuses a fresh start. `resume --keep-new-files` goes on.

**Test.** `tests/bugs/cases/trimmed-log-repeats-a-killed-runs-line`.
