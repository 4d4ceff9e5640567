# `snapshot-hides-a-marker-from-a-child`

**Found by** a review of the fix of [`snapshot-hides-an-empty-marker`](snapshot-hides-an-empty-marker.md).

**Showed.** A job's directory and its witnesses go back to a snapshot. A command of the job finds the forgotten run's marker, by `test`, `mkdir` or `ls`, and the job skips its work.

**Cause.** Only the program's own looks were held against the time in which the job was not running.

**Fix.** Each name that a child uses goes through [the same check](snapshot-hides-a-directory-as-a-marker.md). A child has run by then, so `resume` needs `--rerun-children` too.

**Test.** `tests/bugs/cases/snapshot-hides-a-marker-from-a-child`.
