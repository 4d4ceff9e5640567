# `snapshot-hides-an-empty-marker`

**Found by** a review of the fix of [`snapshot-hides-a-marker-in-another-directory`](snapshot-hides-a-marker-in-another-directory.md).

**Showed.** A job's directory and its witnesses go back to a snapshot. The job tests for an empty marker that the forgotten run made on another file system, and skips its work.

**Cause.** Only files that were opened, and had bytes, were held against the time in which the job was not running.

**Fix.** With no witness, to find any of the user's files from that time halts the job, unless `TESSELLATE_IGNORE` names it. [Directories count too](snapshot-hides-a-directory-as-a-marker.md).

**Test.** `tests/bugs/cases/snapshot-hides-an-empty-marker`.
