# `script-reads-a-stopped-runs-pipe-to-its-end`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** under `--binary`, a script has `tool | wc -l >count`. The run is stopped half way. `wc` should be ended with no result. It reads the end of its pipe first, and writes the count of half the output. A reader that blocked SIGTERM saw the end first in 22 of 24 stops, by 0.1 to 60 ms. A script that skips a step whose result is there keeps that count.

**Cause.** the wrapper holds only the launcher's first thread at its exit, since `divert` stops following new threads (crates/sys/src/trace.rs:249). That thread has a table of its own, with only O_PATH marks for the standard three (crates/sys/src/process/first_thread.rs:64). So the pipe closes when the other threads exit, before crates/wrap/src/lib.rs:90 has signalled anybody. The order was measured; the reason was read. If other runs are still stopping, the signal waits for them, and so comes much later.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/script-reads-a-stopped-runs-pipe-to-its-end`.
