# `trap-with-cd-or-exit-frees-the-steps-after-a-wait`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION of f06edb97. A script has a tidying trap with `cd DIR || exit` in it, starts its run by `RUN & wait`, and ignores the status. The run alone is stopped, and no trap runs. The script notes the sample as done. The next submission gives 0 with 30 of 60 lines.

**Cause.** guard/trap.rs `may_exit` is true for `cd || exit` again, and `parting` has no unwarned course for a script that starts in the background. Only read.

**Fix.** That part of f06edb97 is undone.

**Cost.** [`trap-with-cd-or-exit-cannot-resubmit`](trap-with-cd-or-exit-cannot-resubmit.md) is open again.

**Test.** `tests/bugs/cases/trap-with-cd-or-exit-frees-the-steps-after-a-wait`.
