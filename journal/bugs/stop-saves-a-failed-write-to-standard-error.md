# `stop-saves-a-failed-write-to-standard-error`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** `tessellate run -- tool 2>&1 | tee log` gets SIGTERM as a whole. `tee` dies at once. The program logs each task and ignores SIGPIPE, as Python does, so some tasks fail with EPIPE before the threads are stopped. The stop's checkpoint keeps that, and replaces the last good one. The same command runs on, and the program fails at its end. So does every `resume`. All of the work is lost. A program that only skips a failed task would give a short answer with status 0.

**Cause.** Nothing noted an EPIPE on standard error, which is passed through.

**Fix.** A write that finds no reader is a break, on any descriptor that the job was given. Such ends are all noted in `crates/streams/src/breaks.rs`. A stop takes no checkpoint after one, and any other checkpoint waits a second for a stop that may follow.

**Cost.** Such a stop loses the work since the last checkpoint.

**Test.** `tests/bugs/cases/stop-saves-a-failed-write-to-standard-error`.
