# `script-with-a-trap-notes-an-unfinished-run`

**Found by** the model that fixed [open-ledger-notes-an-unfinished-run](open-ledger-notes-an-unfinished-run.md).

**Showed.** A script ignores its run's status, and has a tidying trap. Either it keeps its list of finished samples open, or the trap is from a sourced file and the script is warned too. It notes the stopped run as done, and the next submission gives 0 with 30 of 60 lines.

**Cause.** No rehearsal notes a write to a file that was open already, so the trap's cannot be told from the rest. Nor does one show where a trap ends that is due already, and whose text is elsewhere.

**While it was open.** Holding every script to the files that it has open was built. That mended the list, but cut short a trap that logs a line and saves the job, and ended Snakemake before its retry. Comparing a warned copy with another was built and is kept, but if the trap is due already, both run it. Left to try: note such writes in the copies too.

**Fix.** Now [an unfinished run never returns to its script](../operating/ending-a-script.md), so the script takes no next step.

**Test.** `tests/bugs/cases/script-with-a-trap-notes-an-unfinished-run`.
