# `new-front-that-the-job-has-read-goes-unnoticed`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A script writes `table`. The job appends a row to it, and then reads all of it. After a stop the script writes another table, and gives the same command. That gives 0 with the OLD table's sum, beside the new table. An earlier build refused a table of another length. 10ef0cda gives the old sum too.

**Cause.** rollback/src/restore/begun.rs, `find_new_fronts`, accepts a new front without asking whether the job has read the old one. Only read.

**Fix.** A new front of another length is refused again. So is [one of the same length](read-front-of-the-same-length-goes-unnoticed.md).

**Test.** `tests/bugs/cases/new-front-that-the-job-has-read-goes-unnoticed`.
