# A child's output was taken for an input that had changed

**Showed.** A child wrote over a result from an earlier job, or pointed an old link elsewhere. After a stop, the same command was refused.

**Cause.** Every file that the job's command names, and every link, was held to be an input once a child had run.

**Fix.** What follows `>`, `-o`, `--out` or `--output`, the target of `cp`, `ln` or `mv`, and what `rm`, `tee` or `touch` is given, may be changed by a child (`undo/inputs/words.rs`). An old file that a child is told to write in other words still stops the same command, and `tessellate resume` goes on.

**Test.** `tests/bugs/cases/childs-old-output-stops-rerun`.
