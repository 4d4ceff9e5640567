# orphans-command-is-lost

**Showed.** A forked child that outlived the program started a command with `execvp`. It never ran, and the status was 0. One that did start, and asked for a death signal, got it within 250 ms.

**Cause.** Both came with [the fix for watchdogs](watchdog-misses-programs-end.md). After a failed `execve` the placeholder, traced by then, asked `getppid` whether the launcher lived. It was told 1, and ended.
And the thread that stands for the program as a command's parent ended even if the program had gone before the command began.

**Fix.** The placeholder asks only when it is made. Later its socket tells it. The thread of an orphan's command stays until the command ends.

**Test.** `tests/bugs/cases/orphans-command-is-lost`.
