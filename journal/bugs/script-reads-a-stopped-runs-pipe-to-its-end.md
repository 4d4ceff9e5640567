# `script-reads-a-stopped-runs-pipe-to-its-end`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** under `--binary`, a script has `tool | wc -l >count`. The run is stopped half way. `wc` should be ended with no result. It reads the end of its pipe first, and writes the count of half the output. A reader that blocked SIGTERM saw the end first in 22 of 24 stops, by 0.1 to 60 ms. A script that skips a step whose result is there keeps that count.

**Cause.** The wrapper held only the launcher's first thread at its exit, and that has none of its pipes. They closed with the other threads, before anybody was signalled.

**Fix.** Each run hands the wrapper every pipe and socket that it may write to. The wrapper keeps them until the run has finished, or for 2 s after it has signalled the script. See [the design](../operating/overseeing-a-script.md).

**Cost.** A reader that ignores SIGTERM sees the end 2 s later.

**Test.** `tests/bugs/cases/script-reads-a-stopped-runs-pipe-to-its-end`.
