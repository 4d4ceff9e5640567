# `untraced-kill-0-on-a-terminal-reaches-the-script`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** A script that has a terminal starts the job. The program calls `setsid`, and a command that is not traced signals its own group. The script gets that signal.

**Cause.** With a terminal, commands stay in the launcher's group.

**Tried.** [A group of their own](untraced-commands-kill-0-reaches-the-script.md) mends this where there is no terminal. With one, that group is in the background of the script's session, so a command that reads the terminal is stopped by SIGTTIN, and the job hangs. A process can join only a group of its own session, so all commands would have to descend from one leader of a new session. That is a new design for children.

**Fix.** The job halts as soon as the program has left the launcher's group while a command that is not traced is in that (`origin/src/process/outside/unseen.rs`). It is checked at both events, before the command or the program goes on.

**Cost.** It halts whether or not the command would have sent a signal.

**Test.** `tests/bugs/cases/untraced-kill-0-on-a-terminal-reaches-the-script`.
