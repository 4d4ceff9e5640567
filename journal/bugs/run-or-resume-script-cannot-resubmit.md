# `run-or-resume-script-cannot-resubmit`

**Found by** a model that tested the last fixes, and wrote none of them.

**Showed.** REGRESSION. A script starts its job the first time, notes that in a file, and gives `resume` from then on. It submits itself after a stop, and ends with the status. It is now ended at `touch started`, so the chain breaks.

**Cause.** guard/marker.rs (c461fb89) takes `started` for a marker that skips the run, though the `else` has a `resume`. Read, and the control fits.

**While it was open.** No fix was built. To undo the change would bring back a wrong answer, [`marker-before-a-kept-status-skips-the-run`](marker-before-a-kept-status-skips-the-run.md).

**Fix.** Nothing reads a script any more: [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The case gives it, and the script then takes all of its steps.

**Test.** `tests/bugs/cases/run-or-resume-script-cannot-resubmit`.
