# `remove` deleted any folder called `record`

**Showed.** `tessellate remove .` deleted a user's folder of that name, and also what a program had written in its job's.

**Cause.** Any `record` was taken for a job's, and was removed with all that was in it.

**Fix.** A directory is a job's only if it has a status, a pointer or a record that can be read. Only the record's own versions and drafts are removed, there and when it is pruned.

**Test.** `tests/bugs/cases/remove-deletes-what-is-not-a-job`.
