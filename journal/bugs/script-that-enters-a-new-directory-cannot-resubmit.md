# `script-that-enters-a-new-directory-cannot-resubmit`

**Found by** a model that tried to break the guard's new rule, and wrote none of it.

**Showed.** REGRESSION. A script saves the status, makes a directory and enters it (or reads or tests a file that it has just written), submits itself again and ends with `exit $s`. It is ended at its first step, and nothing is submitted. The build before these fixes submits it.

**Cause.** In every world `mkdir` and `cp` make nothing, so both copies end early with 1. rehearsal/leave.rs:48 does not count that as failing, and no step gets leave. Read, and the control fits.

**Fix.** If the text keeps the run's status and later tests it or ends with it, and the copies have guessed and not got that far, the script goes on. So does one that is no shell's, if its copy fails after a guess.

**Cost.** Such a script is held only to the rules on files and on markers that are spelt out.

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/script-that-enters-a-new-directory-cannot-resubmit`.
