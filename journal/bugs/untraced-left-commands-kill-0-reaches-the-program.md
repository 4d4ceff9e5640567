# `untraced-left-commands-kill-0-reaches-the-program`

**Found by** a model that was fixing a neighbouring bug.

**Showed.** The program starts a command that is not traced, and then calls `setpgid(0, 0)`. The command's `kill 0` reaches the program, which on Linux has left that group.

**Cause.** The kernel sends it to the launcher, which is still in the old group, and gets the same record for a signal to its group as for one to its pid.

**Open.** The fix of [`left-commands-kill-0-reaches-the-program`](left-commands-kill-0-reaches-the-program.md) was built and run against this case, which it does not mend: it takes the call from the command's tracer, and here there is none. Another process in the old group could tell the two signals apart, if the launcher asked it about each. That has not been built.

That fix also leaves two traced senders to the kernel, with the same result (read, not run). One has other rights than the launcher, which must not signal strangers for it. The other names the old group by its number from within the program's, which the program does not lead: that looks like a resume in a new group.

**Test.** `tests/bugs/cases/untraced-left-commands-kill-0-reaches-the-program`.
