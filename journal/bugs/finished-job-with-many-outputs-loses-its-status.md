# A finished job with many outputs lost its status

**Showed.** `resume` of a job that had ended well with over about 2,000 files gave 125, and nothing could mend that.

**Cause.** The list of outputs was only in the record, which has to stay small.

**Fix.** A list that is too long for the record is kept in the undo directory. After a child that was not followed there is no list to keep, so that still halts: a status of 0 would vouch for files that nobody knows.

**Test.** `tests/bugs/cases/finished-job-with-many-outputs-loses-its-status`.
