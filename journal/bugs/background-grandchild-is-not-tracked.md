# background-grandchild-is-not-tracked

**Showed.** A drain cut short a pipe from `popen("producer &")`, and the job exited 0 with a short sum.

**Cause.** Only direct children delayed a checkpoint.

**Fix.** Any process with [the job's mark](rollback-leaves-grandchildren-running.md) delays it. The checkpoint that follows a child now follows the last of them.

**Test.** `tests/bugs/cases/background-grandchild-is-not-tracked`.

**Cost.** A program that leaves a daemon running takes no checkpoint until that ends. `/proc` is searched at most ten times a second while children end.
