# `stage-before-head-is-seen-to-end-early`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The program joins `gzip -dc | head` itself, and a checkpoint lets both finish. It reads while gzip runs, and then takes one pipeful more. Natively it has all 2 MB. Here gzip's SIGPIPE is told at once, and it has 1 MiB, with status 0. The build before these fixes does the same.

**Cause.** origin/src/process/ran_ahead.rs:151 withholds no death by a signal, and files/feeds/exits.rs does not count SIGPIPE as one that running ahead brings on. But `head` left only because it was let finish. Only read.

**Fix.** An earlier stage that dies of SIGPIPE while the feed is ahead counts as ahead too. That is noted where the launcher hears of the end: the tracer's word of a death by a signal may come later, and a first fix that relied on it failed in 3 runs of 8.

**Cost.** None beyond [that of any earlier stage](../linux/commands-that-run-ahead.md).

**Test.** `tests/bugs/cases/stage-before-head-is-seen-to-end-early`.
