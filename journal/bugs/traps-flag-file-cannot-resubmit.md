# `traps-flag-file-cannot-resubmit`

**Found by** a model that tested batch scripts and wrote none of the guard.

**Showed.** A script has `trap 'touch warned' USR1`, and after its run `if [ -e warned ]; then rm warned; qsub $0; exit; fi`. Both get the warning. The script is ended at the `rm`, so nothing submits the job again, and the flag is left for the next submission.

**Cause.** In a rehearsal `touch` makes nothing, so no copy takes that branch, and `Leave::allows` in guard/rehearsal/leave.rs refuses its `rm`. Only read.

**While it was open.** No fix has been tried. Leave for a step that no copy has taken would rest on a guess, and such guesses have [freed markers](harmless-words-free-the-marker.md) before.

**Fix.** Nothing reads a script any more: [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The case gives it, and the script then takes all of its steps.

**Test.** `tests/bugs/cases/traps-flag-file-cannot-resubmit`.
