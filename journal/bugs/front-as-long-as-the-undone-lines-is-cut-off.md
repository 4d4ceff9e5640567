# `front-as-long-as-the-undone-lines-is-cut-off`

**Found by** a review of the rule's prototype.

**Showed.** In a file that is standard error too, a script's new lines were cut off if they were just as long as the job's undone ones.

**Cause.** Our messages date such a file, so only its length was compared.

**Fix.** The job notes a sum of the first MiB that it adds there in each epoch (`log/added.rs`).

**Test.** `tests/bugs/cases/front-as-long-as-the-undone-lines-is-cut-off`.
