# `script-with-a-trap-notes-an-unfinished-run`

**Found by** the model that fixed [open-ledger-notes-an-unfinished-run](open-ledger-notes-an-unfinished-run.md).

**Showed.** A script ignores its run's status, and has a tidying trap. Either it keeps its list of finished samples open, or the trap is from a sourced file and the script is warned too. It notes the stopped run as done, and the next submission gives 0 with 30 of 60 lines.

**Cause.** A script that has any leave may write to a file that was open already. Nor does a rehearsal show where a trap ends that is due already, and whose text is elsewhere.

**Open.** Holding every script to the files that it has open was built. That mended the list, but cut short a trap that logs a line and saves the job, and ended Snakemake before its retry. Comparing a warned copy with another was built and is kept, but if the trap is due already, both run it. Left to try: grant a trap's writes apart from the rest. A line with the time in it, a command's write and a database's get through too, with no trap, since no copy repeats them.

**Test.** `tests/bugs/cases/script-with-a-trap-notes-an-unfinished-run`.
