# `peek-at-zgrep-halts-the-job`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. The program peeks at `zgrep`, works past a checkpoint, closes the pipe and ignores the status. It finished before. Now the job halts, with no failure. So it does for `zcat f | awk '{print $(NF)}'`, `<f gzip -dc`, `cat f; true`, `xargs cat` and `find -exec cat`.

**Cause.** origin/src/process/ran_ahead.rs:54 halts at the `wait` for any command whose ending sigpipe.rs cannot tell. The journal admits that cost. Only read.

**Open.** Three cures were weighed, and none built. The status of the whole run would be a wrong answer, and a `wait` does not show whether its status will be used. To give such a command no feed would leave a job that reads `zgrep` to its end with no checkpoints. More known shapes would help `cat f; true`, but no script. `--rerun-children` goes on.

**Test.** `tests/bugs/cases/peek-at-zgrep-halts-the-job`.
