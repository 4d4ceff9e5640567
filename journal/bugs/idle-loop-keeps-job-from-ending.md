# idle-loop-keeps-job-from-ending

**Showed.** A script that left `while :; do sleep 200; done &` behind did not end.

**Cause.** A forked child that waited for any command counted as being at work.

**Fix.** What counts is the CPU time of the commands and of all that they have started. A child that waits for idle commands is given 30 s.

**Test.** `tests/bugs/cases/idle-loop-keeps-job-from-ending`.

**Cost.** A subshell whose command is idle for 35 s after the program's end is killed, and [status 0 becomes 125](idle-forked-child-is-killed-at-exit.md).
