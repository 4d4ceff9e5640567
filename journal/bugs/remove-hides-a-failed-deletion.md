# `remove-hides-a-failed-deletion`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** The disk fails as `remove` deletes a segment in the job's directory. It gives 0 in silence, and has removed the record, so it cannot be given again.

**Cause.** A store's removal dropped every error, as suits a job that has finished.

**Fix.** It returns the first, and `remove` gives 125 before it removes the record.

**Test.** `tests/bugs/cases/remove-hides-a-failed-deletion`.
