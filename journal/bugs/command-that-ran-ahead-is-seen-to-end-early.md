# `command-that-ran-ahead-is-seen-to-end-early`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The program reads a byte of `gzip -dc`, and a checkpoint lets that finish. It then asks whether gzip still runs, kills it and waits. Linux gives "still running" and SIGTERM, since gzip is blocked on the pipe. Here both give 0. A loop `while p.poll() is None: p.stdout.readline()` likewise ends megabytes early, where Linux loses one pipe's worth at most.

**Cause.** origin/src/process/ran_ahead.rs:38 changes a status only if the feed is abandoned. While it is `Lead::Of`, `wait` shows the early exit. Only read.

**Fix.** The end of a command whose feed is ahead is withheld from `wait`, with its SIGCHLD, until one pipe's worth is left or the pipe is closed. Checkpoints keep that state. A signal meanwhile gives the ending that the command's actions, as of the feed's start, would have given.

A script may have left its writer in the background, so a `wait` that blocks was told of a script's end at once, until [a later fix](blocking-wait-sees-a-script-end-early.md).

**Cost.** The job halts at the `wait` if the signal's effect cannot be known, or if it polls a script of which it has read nothing for ten minutes. `--rerun-children` goes on. `RanAhead` has new fields.

**Test.** `tests/bugs/cases/command-that-ran-ahead-is-seen-to-end-early`.
