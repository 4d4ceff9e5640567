# `stop-saves-a-forked-childs-death-by-sigpipe`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** `tessellate run -- tool 2>&1 >out | tee log` gets SIGTERM as a whole. `tee` dies at once. The tool's forked workers log as they work, and die of SIGPIPE. The stop's checkpoint keeps their deaths. The same command goes on without them, and gives a result with 0 of 2 tasks, status 0 and no warning.

**Cause.** Nothing noted an EPIPE on standard error, which is passed through.

**Fix.** A write that finds no reader is a break, on any descriptor that the job was given. Such ends are all noted in `crates/streams/src/breaks.rs`. A stop takes no checkpoint after one, and any other checkpoint waits a second for a stop that may follow.

**Cost.** Such a stop loses the work since the last checkpoint.

**Test.** `tests/bugs/cases/stop-saves-a-forked-childs-death-by-sigpipe`.
