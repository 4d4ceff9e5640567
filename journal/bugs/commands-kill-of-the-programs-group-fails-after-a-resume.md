# `commands-kill-of-the-programs-group-fails-after-a-resume`

**Found by** a model that tested the core and wrote none of it.

**Showed.** the program leads a group and has a forked worker. After a stop and a resume, its command gives `kill -USR1 -$PPID`. That fails with ESRCH, and reaches nobody. With the number that `getpgrp` gives the command, it reaches the program and misses the worker. Without the stop both get both, as on Linux.

**Cause.** a command's negative pid is not translated (origin/src/process/outside.rs, `id_of` and `signal_group`). Neither the new launcher's pid nor that of the own group's leader is a group of the table's, so the kernel is left to send it, and the worker has no placeholder. Read, and it fits the control.

**Fix.** After a resume, a traced command's signal for the new launcher's pid as a group, or for the real group that stands for the program's, goes to the program's group in the table, as its `kill 0` does.

**Cost.** One read of `/proc` for such a signal.

**Test.** `tests/bugs/cases/commands-kill-of-the-programs-group-fails-after-a-resume`.
