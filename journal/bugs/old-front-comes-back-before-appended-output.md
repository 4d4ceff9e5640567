# `old-front-comes-back-before-appended-output`

**Found by** a model that tested reruns of scripts and wrote none of them.

**Showed.** The script is `step >report; tessellate run -- tool >>report`. After a stop the step gives another result, of the same length. The old one comes back, with status 0, and a warning only that "others may have appended". So it is with no checkpoint. A longer result leaves its tail among the job's lines.

**Cause.** One rule for new fronts covered `>`, and the other files that the job appends to by name. Neither covered `>>`.

**Fix.** The second now covers a `>>` of the job's own (`restore/begun.rs`). One that is standard error too, the script's or the scheduler's log is [left as it was](old-front-comes-back-in-a-log-with-standard-error.md).

**Cost.** A new front of another length is refused, and [so is any](trimmed-log-repeats-a-killed-runs-line.md) if the job has no checkpoint.

**Test.** `tests/bugs/cases/old-front-comes-back-before-appended-output`.
