# `resumed-job-swallows-a-fatal-signal`

**Found by** a model that tested the fixes to processes and wrote none of them.

**Showed.** SIGUSR1 kills a program that has no handler. After a `resume`, a second SIGUSR1 did nothing.

**Cause.** The fix for `signal-is-lost-with-the-launcher` left the first waiting for a handler, and the second waited behind it.

**Fix.** The signal that a program has died of is cancelled in the undo log. In case the launcher is lost first, or it was a child's, a new fatal signal also releases the repeats of its number that the process is not known to have borne.

**Test.** `tests/bugs/cases/resumed-job-swallows-a-fatal-signal`.
