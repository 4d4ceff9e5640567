# `reboot-takes-anothers-line-for-the-jobs`

**Found by** the author of the rule, who left it in the manual with no case.

**Showed.** After a reboot, another run appended `reads=100` to the job's log. The job went on and said the same, which was left out.

**Cause.** All that followed the last note was taken for the job's. And a note was made before its write, so a kill in between left one that another's line could match.

**Fix.** A write is noted after it is made, and only noted bytes count: see [the rule](../failures/standard-error.md).

**Cost.** [`unnoted-line-repeats-on-standard-error`](unnoted-line-repeats-on-standard-error.md).

**Test.** `tests/bugs/cases/reboot-takes-anothers-line-for-the-jobs`.
