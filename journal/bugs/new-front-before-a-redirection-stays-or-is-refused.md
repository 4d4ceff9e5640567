# `new-front-before-a-redirection-stays-or-is-refused`

**Found by** the model that fixed [`old-front-comes-back-before-appended-output`](old-front-comes-back-before-appended-output.md).

**Showed.** As `old-front-comes-back-before-appended-output` and `fresh-start-brings-back-the-scripts-old-front`, with a checkpoint and without, and with a longer result too.

**Cause.** See that page, and [`fresh-start-brings-back-the-scripts-old-front`](fresh-start-brings-back-the-scripts-old-front.md).

**Fix.** The same. This case also has their refusals, and the jobs that must go on.

**Test.** `tests/bugs/cases/new-front-before-a-redirection-stays-or-is-refused`.
