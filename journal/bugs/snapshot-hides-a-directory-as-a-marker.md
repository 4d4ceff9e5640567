# `snapshot-hides-a-directory-as-a-marker`

**Found by** a review of the fix of [`snapshot-hides-an-empty-marker`](snapshot-hides-an-empty-marker.md).

**Showed.** A job's directory and its witnesses go back to a snapshot. The job finds a directory or a link that the forgotten run made on another file system, and skips its work. It may find that by a test, a failed `mkdir` or a listing.

**Cause.** Only regular files counted, and only in a look that succeeded. A listing counted only if the job then added a name there.

**Fix.** With no witness, any name of the user's from that time halts the job, however it is found. A directory is dated by its birth, or by its last change where there is no such time.
The working directory, `$TMPDIR` and those above them do not count, since the submission gives them.

**Cost.** With no witness, a sound job that lists a directory on another file system halts if its user added a name there during the stop. `--trust-copy` goes on.

**Test.** `tests/bugs/cases/snapshot-hides-a-directory-as-a-marker`.
