# `stop-saves-a-write-that-failed-for-its-signal`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** `tessellate run -- tool | gzip >out.gz` gets SIGTERM as a whole, while the reader is behind. The program ignores SIGPIPE and does not check its writes, as is usual in Java. Between the reader's death and the stop's checkpoint, some writes fail with EPIPE. The checkpoint keeps that. The same command ends with status 0 and no warning, and out.gz lacks those lines. Natively the same signal ends the program, and the next run writes everything. File loans are off, so this is not stop-of-a-pipeline-drops-written-output.

**Cause.** A stop knew of inputs, named pipes and connections that had ended, but not of an output whose reader had gone.

**Fix.** A job that is stopping goes on holding its output, so no write fails. If one has, that counts as a break. Such ends are all noted in `crates/streams/src/breaks.rs`. A stop takes no checkpoint after one, and any other checkpoint waits a second for a stop that may follow. If the program runs on for longer, the copy for a new reader is dropped, and the same command is refused.

**Cost.** Such a stop loses the work since the last checkpoint.

**Test.** `tests/bugs/cases/stop-saves-a-write-that-failed-for-its-signal`.
