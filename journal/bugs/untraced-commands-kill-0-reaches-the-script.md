# `untraced-commands-kill-0-reaches-the-script`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** The program calls `setsid`, and runs a command that is not traced, and that signals its own group. The script that started the job gets that signal.

**Cause.** To the kernel the command stays in the launcher's group, and [only a tracer](commands-kill-0-reaches-the-script.md) could take its `kill 0`.

**Fix.** If the program leads a group and the launcher does not, its children get a real group of their own. A process of ours leads that, and passes its signals on to the program.

**Cost.** One more process for such a job. SIGKILL for that group halts the job. A launcher that has a terminal makes no such group, since its commands could not read the terminal from there: under a script that was started from a terminal [the bug remains](untraced-kill-0-on-a-terminal-reaches-the-script.md).

**Test.** `tests/bugs/cases/untraced-commands-kill-0-reaches-the-script`.
