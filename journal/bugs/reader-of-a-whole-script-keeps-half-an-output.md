# `reader-of-a-whole-script-keeps-half-an-output`

**Found by** the model that fixed [reader-behind-exec-keeps-half-an-output](reader-behind-exec-keeps-half-an-output.md).

**Showed.** A batch script sends all of its output to `sort -o out` by `exec > >(...)`, or ends with `exec timeout 1h RUN > >(...)`. The run stops, and `sort` writes half a result. The next submission skips the run, and gives 0 with 30 of 60 lines.

**Cause.** guard/family.rs takes a pipe that is the script's own standard output for its log, whose reader must outlast the run.

**While it was open.** No fix is possible that keeps the logs. `exec > >(sort -o out)` and `exec > >(gzip >log)` leave the same processes and pipes. The first reader must not see the end. The second must, or it loses the script's messages, and it must outlast the run if the script tries again. `exec timeout 1h RUN > >(...)` leaves just what `exec > >(...); exec timeout 1h RUN` does.

**Fix.** Now [an unfinished run never returns to its script](../operating/ending-a-script.md). Every reader has its SIGTERM before any sees an end. The price is that a log through `gzip` loses its buffer.

**Test.** `tests/bugs/cases/reader-of-a-whole-script-keeps-half-an-output`.
