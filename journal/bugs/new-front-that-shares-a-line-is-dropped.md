# `new-front-that-shares-a-line-is-dropped`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION, in a build before 0.3.0. An earlier step writes its result and a rule to `report`, and the job appends to that, with the same rule. After a stop the script is given again, and the step has a new result of the same length. The report ends with the OLD result, and the status is 0. The new one is set aside.

**Cause.** rollback/src/restore/begun.rs, `has_lines_of` (6815a628): a front whose last line is any of the job's passes for an edit of the job's lines. Read, and the control fits.

**Fix.** A line that the old front had too is no sign of an edit. A new front that ends in a new line which the job has also written still passes for one, and is set aside with a warning.

**Test.** `tests/bugs/cases/new-front-that-shares-a-line-is-dropped`.
