# `untraced-wrapper-is-given-its-childs-sigpipe`

**Found by** a review of [an earlier fix](wrapper-is-given-its-childs-sigpipe.md).

**Showed.** On a machine that forbids `ptrace`, a wrapper has `cat` write for it, and the program closes the pipe unread. On Linux the wrapper gives 0. With `--rerun-children` it "died" of SIGPIPE. Without that option the job halts.

**Cause.** Only the tracer told of a command's forks.

**Fix.** A process's `stat` counts the page faults of the children that it has waited for, and anybody may read that, also of a zombie. If it has grown since the feed began, the command has forked, and has the status of its whole run, as a traced one does.

**Cost.** A wrapper that does not wait for its child is still not noticed.

**Test.** `tests/bugs/cases/untraced-wrapper-is-given-its-childs-sigpipe`.
