# `stop-saves-a-forked-childs-death-by-sigpipe`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** `tessellate run -- tool 2>&1 >out | tee log` gets SIGTERM as a whole. `tee` dies at once. The tool's forked workers log as they work, and die of SIGPIPE. The stop's checkpoint keeps their deaths. The same command goes on without them, and gives a result with 0 of 2 tasks, status 0 and no warning.

**Cause.** `check_bystanders` (crates/launcher/src/board.rs:204) asks only about started programs, and `may_have_lost_pipe_since` (crates/origin/src/epoch.rs:292) only about inputs. Read, and the control confirms it. It is near stop-saves-a-failed-write-to-standard-error, but needs no ignored SIGPIPE.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/stop-saves-a-forked-childs-death-by-sigpipe`.
