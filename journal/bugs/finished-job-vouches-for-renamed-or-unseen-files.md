# A finished job vouched for renamed or unseen files

**Showed.** `resume` gave 0 over a child's output that was gone, which it had renamed, or written before a stop or without checkpoints.

**Cause.** As in [the plain case](finished-job-vouches-for-files-it-never-saw.md).

**Fix.** The same.

**Test.** `tests/bugs/cases/finished-job-vouches-for-renamed-or-unseen-files`.
