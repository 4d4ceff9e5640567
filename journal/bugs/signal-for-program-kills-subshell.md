# signal-for-program-kills-subshell

**Showed.** A subshell's command read the program's pid from a file and signalled it. The subshell died of that.

**Cause.** The launcher's pid is both the program's and every command's parent's. The parent was preferred unless the command had been given the pid.

**Fix.** A signal that would kill the parent goes to the program if that has a handler for it, or waits for it. It is still a guess: `unhandled-signal-for-program-kills-subshell` is open.

**Test.** `tests/bugs/cases/signal-for-program-kills-subshell`.

**Cost.** A command cannot kill its forked parent with a signal that the program handles.
