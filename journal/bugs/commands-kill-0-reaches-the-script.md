# `commands-kill-0-reaches-the-script`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** The program calls `setsid`, and runs a command that signals its own group. The script that started the job gets that signal.

**Cause.** To the kernel the command stays in the launcher's group, and its `kill 0` was left to the kernel.

**Fix.** The tracer takes a command's `kill 0` if the program's group is not the launcher's, and the origin sends it to the job's processes of that group. A command that cannot be traced has [another fix](untraced-commands-kill-0-reaches-the-script.md).

**Test.** `tests/bugs/cases/commands-kill-0-reaches-the-script`.
