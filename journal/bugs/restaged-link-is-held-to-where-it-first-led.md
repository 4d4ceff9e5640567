# `restaged-link-is-held-to-where-it-first-led`

**Found by** the model that fixed [`relinked-sample-gets-the-old-ones-answer`](relinked-sample-gets-the-old-ones-answer.md).

**Showed.** As `relinked-sample-gets-the-old-ones-answer`, for each way in which a job can take a link, before its checkpoint or after it.

**Cause.** See that page.

**Fix.** The same. This case also shows that the same sample goes on.

**Test.** `tests/bugs/cases/restaged-link-is-held-to-where-it-first-led`.
