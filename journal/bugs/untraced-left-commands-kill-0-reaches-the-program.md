# `untraced-left-commands-kill-0-reaches-the-program`

**Found by** a model that was fixing a neighbouring bug.

**Showed.** The program starts a command that is not traced, and then calls `setpgid(0, 0)`. The command's `kill 0` reaches the program, which on Linux has left that group.

**Cause.** The kernel sends it to the launcher, which is still in the old group, and gets the same record for a signal to its group as for one to its pid.

**Fix.** [The same halt](untraced-kill-0-on-a-terminal-reaches-the-script.md), here at the program's `setpgid`. To halt only at a signal from such a command would miss a descendant that has ended by then, whose signal looks like a stranger's.
Another process in the old group could tell a signal for the group from one for the launcher, but two of one number merge.

The fix of [`left-commands-kill-0-reaches-the-program`](left-commands-kill-0-reaches-the-program.md) leaves two traced senders to the kernel (read, not run). One has other rights than the launcher, which must not signal strangers for it. The other names the old group by its number from within the program's, which the program does not lead: that looks like a resume in a new group.

**Test.** `tests/bugs/cases/untraced-left-commands-kill-0-reaches-the-program`.
