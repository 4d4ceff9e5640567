# `left-commands-kill-0-reaches-the-program`

**Found by** a model that was fixing a neighbouring bug.

**Showed.** The program starts a command, and then calls `setpgid(0, 0)`. The command's `kill 0` reaches the program, which on Linux has left that group.

**Cause.** The kernel sends it to the launcher, which is still in the old group, and takes any command's signal for the program.

**Fix.** A traced command's `kill` of the group that the program has left is skipped, and the launcher sends the signal to each other member: to the job's as for a forked child's `kill`, and to strangers, such as the script that started the job, as `/proc` lists them. [`untraced-left-commands-kill-0-reaches-the-program`](untraced-left-commands-kill-0-reaches-the-program.md) has what remains.

**Cost.** Two passes over `/proc` for such a signal. Real processes see the launcher as its sender, and one that is forked during the passes may miss it.

**Test.** `tests/bugs/cases/left-commands-kill-0-reaches-the-program`.
