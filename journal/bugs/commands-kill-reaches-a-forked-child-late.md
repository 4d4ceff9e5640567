# `commands-kill-reaches-a-forked-child-late`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** The program cancels a forked worker by system("kill PID"), and then closes its input. Natively the worker always dies of the signal. Here it sometimes reads the end of its input first, takes that for complete, and exits with 0. A handled signal comes late in the same way.

**Cause.** crates/origin/src/process/placeholder/mod.rs:222 waits only for the launcher's own signals before it reports a command's end. Those at other placeholders are still on their way.

**Fix.** The tracer takes a command's `kill` of a forked child, and posts it before the call returns. Every job's commands are now traced (`untraced-watchdog-misses-programs-end`). One that cannot be, or that signals a group, still goes through the placeholder.

**Test.** `tests/bugs/cases/commands-kill-reaches-a-forked-child-late`.
