# `emptied-input-is-not-taken-for-the-jobs-own`

**Found by** the model that fixed [`empty-new-input-gives-way-to-the-old`](empty-new-input-gives-way-to-the-old.md).

**Showed.** As `empty-new-input-gives-way-to-the-old`, where the job has edited, replaced or renamed its input.

**Cause.** See that page.

**Fix.** The same. This case also shows that a job which has itself emptied its input begins with the old one.

**Test.** `tests/bugs/cases/emptied-input-is-not-taken-for-the-jobs-own`.
