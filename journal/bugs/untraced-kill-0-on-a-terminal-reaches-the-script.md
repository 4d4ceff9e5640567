# `untraced-kill-0-on-a-terminal-reaches-the-script`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** A script that has a terminal starts the job. The program calls `setsid`, and a command that is not traced signals its own group. The script gets that signal.

**Cause.** With a terminal, commands stay in the launcher's group.

**Open.** [A group of their own](untraced-commands-kill-0-reaches-the-script.md) was built, and mends this where there is no terminal. With one, that group is in the background of the script's session, so a command that reads the terminal is stopped by SIGTTIN, and the job hangs. After a real `setsid` it could read. A process can join only a group of its own session, so all commands would have to descend from one leader of a new session, and not from the launcher that waits for them. That is a new design for children.

**Test.** `tests/bugs/cases/untraced-kill-0-on-a-terminal-reaches-the-script`.
