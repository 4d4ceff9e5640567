# `peek-at-zgrep-halts-the-job`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. The program peeks at `zgrep`, works past a checkpoint, closes the pipe and ignores the status. It finished before. Now the job halts, with no failure. So it does for `zcat f | awk '{print $(NF)}'`, `<f gzip -dc`, `cat f; true`, `xargs cat` and `find -exec cat`.

**Cause.** origin/src/process/ran_ahead.rs:54 halts at the `wait` for any command whose ending sigpipe.rs cannot tell. The journal admits that cost. Only read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/peek-at-zgrep-halts-the-job`.
