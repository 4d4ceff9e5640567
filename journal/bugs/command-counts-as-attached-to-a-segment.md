# `command-counts-as-attached-to-a-segment`

**Found by** a model that tested the core and wrote none of it.

**Showed.** a command that the program starts counts in `shm_nattch` until it ends: 2, where Linux gives 1. So a program that waits for the count to fall waits for its own filter, and a removed segment outlasts its last `shmdt`.

**Cause.** `segments.leave` is called only by `end_child` (tasks/src/children.rs), and not by `make_real`. Read, and it fits the control.

**Fix.** A child leaves its segments at `execve`.

**Cost.** None.

**Test.** `tests/bugs/cases/command-counts-as-attached-to-a-segment`.
