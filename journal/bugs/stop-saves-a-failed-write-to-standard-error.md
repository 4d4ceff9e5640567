# `stop-saves-a-failed-write-to-standard-error`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** `tessellate run -- tool 2>&1 | tee log` gets SIGTERM as a whole. `tee` dies at once. The program logs each task and ignores SIGPIPE, as Python does, so some tasks fail with EPIPE before the threads are stopped. The stop's checkpoint keeps that, and replaces the last good one. The same command runs on, and the program fails at its end. So does every `resume`. All of the work is lost. A program that only skips a failed task would give a short answer with status 0.

**Cause.** standard error is passed through (crates/rollback/src/given/mod.rs:211). Nothing notes an EPIPE there, so `may_have_lost_pipe_since` (crates/origin/src/epoch.rs:292) lets the checkpoint commit. Read, and the control confirms it. stop-saves-a-write-that-failed-for-its-signal is the same for held output.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/stop-saves-a-failed-write-to-standard-error`.
