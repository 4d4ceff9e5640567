# `polling-script-holds-up-checkpoints`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. The command is `gzip -dc f & while [ -d /proc/$! ]; do sleep 1; done`, as a script that shows progress is. No checkpoint comes, and a stop cannot save the job. The build before these fixes has one in a second.

**Cause.** origin/src/files/feeds/exits.rs, `judge`: the writer's exit is held while anybody is busy. The 3 s for pollers count only while a forebear itself is busy at every look, but the shell is in `wait4` for its `sleep`. So the hold lasts for PATIENCE, ten minutes. Read, and the control fits.

**Fix.** Once a second process of the command has been seen to sleep, the command counts as polling. Its writer is let end 3 s later, and the command's own end is [in doubt](../linux/commands-that-run-ahead.md).

**Cost.** The checkpoint waits for one of those sleeps and 3 s. A single process that polls for a sibling still delays it, for up to ten minutes or until the program has read the output.

**Test.** `tests/bugs/cases/polling-script-holds-up-checkpoints`.
