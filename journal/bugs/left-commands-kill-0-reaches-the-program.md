# `left-commands-kill-0-reaches-the-program`

**Found by** a model that was fixing a neighbouring bug.

**Showed.** The program starts a command, and then calls `setpgid(0, 0)`. The command's `kill 0` reaches the program, which on Linux has left that group.

**Cause.** The kernel sends it to the launcher, which is still in the old group, and takes any command's signal for the program.

**Open.** No fix has been built. The launcher gets the same record for a signal to its group as for one to its pid. For a traced command, `signal_by_old_pid` could send it to the other members itself. An untraced one would need another process in the old group, to tell the two apart.

**Test.** `tests/bugs/cases/left-commands-kill-0-reaches-the-program`.
