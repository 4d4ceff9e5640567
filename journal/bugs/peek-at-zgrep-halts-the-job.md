# `peek-at-zgrep-halts-the-job`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. The program peeks at `zgrep`, works past a checkpoint, closes the pipe and ignores the status. It finished before. Now the job halts, with no failure. So it does for `zcat f | awk '{print $(NF)}'`, `<f gzip -dc`, `cat f; true`, `xargs cat` and `find -exec cat`.

**Cause.** origin/src/process/ran_ahead.rs:54 halts at the `wait` for any command whose ending sigpipe.rs cannot tell. The journal admits that cost. Only read.

**Open.** No fix is possible short of running a command twice, or inside the job. A checkpoint needs the command's whole run, and this program needs the run that is cut short. They are the same until the checkpoint, and one tree of processes can take only one of the two.

- [A copy](../linux/commands-that-run-ahead.md) gives the other for a single writer. That was built. `zgrep`'s status is put together by several shells, which pass `gzip`'s on through a pipe, so all would have to be copied with their pipes and pids.
- The status of the whole run would be a wrong answer, and a `wait` does not show whether its status will be used.
- To give such a command no feed would leave a job that reads `zgrep` to its end with no checkpoints.
- To run it again at the close is what `--rerun-children` exists to permit.

`--rerun-children` goes on.

**Test.** `tests/bugs/cases/peek-at-zgrep-halts-the-job`.
