# watchdog-misses-programs-end

**Showed.** A child that waited for the program's end, as `tail --pid` does, never saw it. It was killed after 35 s, and status 0 became 125. On Linux it ends at once.

**Cause.** The program has the launcher's pid, and the launcher stays to wait for the children. So a started program found its parent alive by `kill`, `/proc/PID` and `getppid`,
and got no death signal that it had asked for itself. A forked child found `/proc/PID` too, and `getppid` never gave it 1.

**Fix.** Once the program has ended and its files are closed, the tracer answers those three calls as Linux would, and the origin does so for forked children.
The launcher's thread that is a command's parent now leaves the waiting to another, and ends with the program, so the kernel sends the death signal.

**What remains** is open as `untraced-watchdog-misses-programs-end`.

**Test.** `tests/bugs/cases/watchdog-misses-programs-end`.

**Cost.** The launcher has one more thread for each running command.
