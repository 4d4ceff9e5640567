# `first-stage-of-an-abandoned-pipeline-gives-0`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** The program joins `gzip -dc | cut` itself, as Python's manual shows, reads a line, works past a checkpoint, closes the pipe and waits for both. Natively both die of SIGPIPE. Here the last does, and gzip gives 0, which says that the whole file was sent. The README suspects an early end, with no case.

**Cause.** origin/src/files/feeds/sigpipe.rs `endings` notes only the pipe's holders and their ancestors, though holders.rs `of` finds the earlier stages too. Only read.

**Fix.** Earlier stages come under [one rule](../linux/commands-that-run-ahead.md) too. One that has written more than a pipe's worth ends when the program has read what the last stage had written by then. If the pipe is closed before that, it has the status of SIGPIPE.

**Cost.** The job halts at the `wait` for such a stage if it is a script, and at the close if it has changed a file meanwhile. `--rerun-children` goes on.

**Test.** `tests/bugs/cases/first-stage-of-an-abandoned-pipeline-gives-0`.
