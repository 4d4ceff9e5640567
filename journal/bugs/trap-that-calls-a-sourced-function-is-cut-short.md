# `trap-that-calls-a-sourced-function-is-cut-short`

**Found by** a model that tested the last fixes, and wrote none of them.

**Showed.** REGRESSION. A script reads a function from another file, and has `trap 'echo warned; carry_on' USR1`, or gives the function an argument. The function submits the continuation and exits. At the warning the script is ended first, so nothing is submitted.

**Cause.** guard/trap.rs:36 (b85d1752): an action with a space no longer counts as defined elsewhere. Read, and the control fits. Since then `may_run` also refuses `touch ~/warned` and `mkdir w/{a,b}` in a trap, since the expanded words are not in its text.

**While it was open.** No fix was built for the function, though `~` and `{a,b}` now count as expansions. To undo the change would bring back a wrong answer, [`tidying-trap-frees-the-marker`](tidying-trap-frees-the-marker.md).

**Fix.** Nothing reads a script any more: [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The case gives it, and the script then takes all of its steps.

**Test.** `tests/bugs/cases/trap-that-calls-a-sourced-function-is-cut-short`.
