# `stop-of-a-pipeline-drops-written-output`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** `tessellate run -- tool | gzip >out.gz` gets SIGTERM as a whole, as from a scheduler or `timeout`, while the reader is still behind with the last checkpoint's output. The job stops at a new checkpoint, with no warning. The same command ends with status 0, and out.gz lacks about a hundred lines from the moment of the stop. The program checks every write, and was told that each had succeeded. About half of such stops lose lines, so the case makes eight. A quick reader does not help if the signal comes during a checkpoint: with `| cat` and `--checkpoint-every 100ms`, 4 of 4 jobs lost lines in 12 stops.

**Cause.** the signal kills the reader, so the release fails and the program's pipe is shut (crates/streams/src/held.rs:280). Writes that were made on loan then get EPIPE, and crates/origin/src/files/loans/serve.rs:92 drops them: "The next write finds out". The stop's checkpoint comes before that write. It holds a program that has written those bytes, and a stream that lacks them. Confirmed: with `--no-file-loans` nothing is lost.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/stop-of-a-pipeline-drops-written-output`.
