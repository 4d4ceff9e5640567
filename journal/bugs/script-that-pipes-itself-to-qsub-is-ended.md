# `script-that-pipes-itself-to-qsub-is-ended`

**Found by** a model that tried to break the guard's new rule, and wrote none of it.

**Showed.** REGRESSION. A script looks for its result, and submits itself through a pipe or as an edited copy, or tries again under `timeout`. It is ended first, so the job is never finished. The build before these fixes goes on.

**Cause.** rehearsal/origin.rs, `is_come_back_to`, knows a script only by a file with the same bytes, and a retry only as a suffix of the earlier command. For `timeout`, the leave that its exec has does not reach the run below it. Only read.

**Fix.** Any submission counts as the script's own if that uses `$0` after its run. The run's command behind a wrapper counts as a retry.

**Cost.** Such a script may also submit a later step.

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/script-that-pipes-itself-to-qsub-is-ended`.
