# `stop-of-a-pipeline-drops-written-output`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** `tessellate run -- tool | gzip >out.gz` gets SIGTERM as a whole, as from a scheduler or `timeout`, while the reader is still behind with the last checkpoint's output. The job stops at a new checkpoint, with no warning. The same command ends with status 0, and out.gz lacks about a hundred lines from the moment of the stop. The program checks every write, and was told that each had succeeded. About half of such stops lose lines, so the case makes eight. A quick reader does not help if the signal comes during a checkpoint: with `| cat` and `--checkpoint-every 100ms`, 4 of 4 jobs lost lines in 12 stops.

**Cause.** The signal killed the reader, so the program's pipe was shut. Writes that had been made on loan then got EPIPE, and were dropped. The stop's checkpoint held a program that had written those bytes, and a stream that lacked them.

**Fix.** Bytes that were acknowledged on loan go into the spool although the reader has gone. And the program's pipe is shut only 100 ms after that is found, and never while the job stops.

**Cost.** SIGPIPE comes 100 ms later.

**Test.** `tests/bugs/cases/stop-of-a-pipeline-drops-written-output`.
