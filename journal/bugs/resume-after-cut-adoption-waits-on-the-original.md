# resume-after-cut-adoption-waits-on-the-original

**Showed.** `adopt` was killed just after its commit. `resume` then halted on a lock that the stopped original still held.

**Cause.** Only the dead launcher would have ended the original.

**Fix.** The record has the process's id, boot, start time and stack. A later launcher on that machine ends it if it is still stopped, and refuses to go on if it is running again.

**Test.** `tests/bugs/cases/resume-after-cut-adoption-waits-on-the-original`.

**Cost.** The record has one more field. Whoever waits for the original sees it killed.
