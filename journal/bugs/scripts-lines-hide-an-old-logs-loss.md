# `scripts-lines-hide-an-old-logs-loss`

**Found by** a review of [an earlier fix](upgrade-lets-slurm-empty-the-first-output.md).

**Showed.** Slurm empties the log of a job of format 1, and the requeued script prints more than the program had. The job goes on, the log lacks the first half of the output, and the status is 0.

**Cause.** Format 1 did not keep the output's first bytes, so only the log's length was looked at.

**Fix.** The log must also have a sign of the earlier launcher: released bytes that the checkpoint still holds, or its line about the stop.

**Cost.** A refusal, if a job of format 1 is requeued with a whole log that has neither. `resume` goes on.

**Test.** `tests/bugs/cases/scripts-lines-hide-an-old-logs-loss`.
