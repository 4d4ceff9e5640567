# `orphaned-group-stays-stopped`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** A worker leads a group, has a stopped child, and ends. Natively that child dies of SIGHUP, and the program reads the end of their pipe. Here it stays stopped, and the program would wait for ever; the case gives it 3 s. A child that calls `setsid` and gets SIGTSTP also stops for good, where Linux lets it go on.

**Cause.** crates/tasks/src/children.rs (orphan_children) and stopping.rs know nothing of orphaned groups.

**Fix.** The table applies both of Linux's rules to the groups of forked children.

**Test.** `tests/bugs/cases/orphaned-group-stays-stopped`.
