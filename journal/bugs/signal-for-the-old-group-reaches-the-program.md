# `signal-for-the-old-group-reaches-the-program`

**Found by** a model that was fixing a neighbouring bug.

**Showed.** The program forks a helper, and then calls `setpgid(0, 0)`. The helper's `kill(0, ...)` reaches the program too, which on Linux has left that group.

**Cause.** `send_to_group` took the launcher's group for the program's, whatever the table said.

**Fix.** A signal that the program or a forked child sends to the group that the program has left spares the program, and the commands that it has started since.

**Cost.** None. A command's own `kill 0` in the old group is the kernel's, and the launcher, which is in that group, cannot tell it from one for the program.

**Test.** `tests/bugs/cases/signal-for-the-old-group-reaches-the-program`.
