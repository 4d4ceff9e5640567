# `steps-long-write-in-the-instant-of-a-cut-is-lost`

**Found by** a review of what [a fix](step-loses-a-line-just-after-the-quiet-look.md) leaves.

**Showed.** Off ext4 and XFS, a step that has been quiet writes over 60 KiB in the instant of a cut. The rest is lost, and the job halts and says so.

**Cause.** A pipe holds only so many pinned pages.

**No known fix.** A larger net only moves the bound. [Each other way](../failures/proofs-that-go-stale.md) costs ordinary jobs.

**Test.** `tests/bugs/cases/steps-long-write-in-the-instant-of-a-cut-is-lost`.
