# `services-failed-write-passes-for-an-old-one`

**Found by** the model that fixed [`old-write-error-on-another-disk-halts-a-job`](old-write-error-on-another-disk-halts-a-job.md), in its first plan for that. No build had this bug.

**Cause.** That no followed child has written to a disk does not show that nothing was written there for the job.

**Fix.** The disk is also searched for changes before a failure is passed over.

**Test.** `tests/bugs/cases/services-failed-write-passes-for-an-old-one`.
