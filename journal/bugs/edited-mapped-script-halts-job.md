# To edit a mapped script halted the job

**Showed.** An interpreter had mapped its script. A line was added to the script, and the job halted at its next checkpoint.

**Cause.** The [guard against an overwritten program](overwritten-program-supplies-unread-pages.md) took it that a script is never mapped.

**Fix.** Only an ELF file is guarded.

**Test.** `tests/bugs/cases/edited-mapped-script-halts-job`.
