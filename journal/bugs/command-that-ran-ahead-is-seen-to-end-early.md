# `command-that-ran-ahead-is-seen-to-end-early`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The program reads a byte of `gzip -dc`, and a checkpoint lets that finish. It then asks whether gzip still runs, kills it and waits. Linux gives "still running" and SIGTERM, since gzip is blocked on the pipe. Here both give 0. A loop `while p.poll() is None: p.stdout.readline()` likewise ends megabytes early, where Linux loses one pipe's worth at most.

**Cause.** origin/src/process/ran_ahead.rs:38 changes a status only if the feed is abandoned. While it is `Lead::Of`, `wait` shows the early exit. Only read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/command-that-ran-ahead-is-seen-to-end-early`.
