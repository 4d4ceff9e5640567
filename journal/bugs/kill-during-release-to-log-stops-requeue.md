# A kill during a release to Slurm's log stopped the requeued job

**Showed.** The launcher was killed in a write of held output to a log. The same command then halted, and asked for an option that only `resume` has.

**Cause.** The write and the note of it are two steps.

**Fix.** The note says where in which file the release began. A successor that is in doubt looks there for each write in turn, past others' lines,
and goes on after the last that it finds (`streams/src/log.rs`). That works from another machine, and if the log has been emptied.

**Test.** `tests/bugs/cases/kill-during-release-to-log-stops-requeue`. It had written to the runner's own log, and now has a file to itself.

**Cost.** The note's layout has changed. If the old log has been moved or cannot be read, the job still halts and asks.
