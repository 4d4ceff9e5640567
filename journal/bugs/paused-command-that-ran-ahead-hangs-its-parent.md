# `paused-command-that-ran-ahead-hangs-its-parent`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** The program reads a line of `gzip -dc`, works past a checkpoint, pauses the command with SIGSTOP and waits with WUNTRACED, then sends SIGCONT and reads the rest. Natively the wait reports the stop. Here it never returns, with no word. At 10ef0cda it reported the end instead.

**Cause.** tasks/src/ran_ahead.rs `signal_as_if_running` does nothing for SIGSTOP, SIGTSTP and SIGCONT, and children.rs `try_wait` hides the withheld end. Only read.

**Fix.** While its end is withheld, a command seems to stop and to go on at such signals, for `wait` and for SIGCHLD.

**Cost.** `RanAhead` has new fields. What it has written can be read while it seems to be stopped.

**Test.** `tests/bugs/cases/paused-command-that-ran-ahead-hangs-its-parent`.
