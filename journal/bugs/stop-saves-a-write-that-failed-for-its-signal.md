# `stop-saves-a-write-that-failed-for-its-signal`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** `tessellate run -- tool | gzip >out.gz` gets SIGTERM as a whole, while the reader is behind. The program ignores SIGPIPE and does not check its writes, as is usual in Java. Between the reader's death and the stop's checkpoint, some writes fail with EPIPE. The checkpoint keeps that. The same command ends with status 0 and no warning, and out.gz lacks those lines. Natively the same signal ends the program, and the next run writes everything. File loans are off, so this is not stop-of-a-pipeline-drops-written-output.

**Cause.** `check_bystanders` (crates/launcher/src/board.rs:201) asks `may_have_lost_pipe_since` (crates/origin/src/epoch.rs:292). That knows inputs, named pipes and connections, but not an output whose reader has gone (crates/streams/src/held.rs:280). Confirmed that the writes fail with EPIPE, by a program that reported them.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/stop-saves-a-write-that-failed-for-its-signal`.
