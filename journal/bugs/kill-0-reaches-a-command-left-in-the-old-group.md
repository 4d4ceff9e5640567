# `kill-0-reaches-a-command-left-in-the-old-group`

**Found by** a model that tested the core and wrote none of it.

**Showed.** the program opens `popen("sort >results")`, then calls `setpgid(0, 0)` and forks a worker, which it ends by `kill(0, SIGTERM)`. On Linux `sort` is still in the old group, and writes the results. Here it is killed too: the results are empty, and the status is 0.

**Cause.** `commands_in_own_group` (origin/src/process/outside.rs:332) takes those in the launcher's real group as well as those in the job's own, whichever group is meant (tasks/src/send.rs:114). `programs_group_of` beside it knows that an earlier command stays behind. Read, and it fits the control.

**Fix.** A signal for the program's new group spares the commands that were started before it left, with their descendants. One function says which, for the program's signals and for a command's.

**Cost.** The ancestors of each such process are read from `/proc`.

**Test.** `tests/bugs/cases/kill-0-reaches-a-command-left-in-the-old-group`.
