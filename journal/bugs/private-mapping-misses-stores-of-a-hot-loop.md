# `private-mapping-misses-stores-of-a-hot-loop`

**Found by** a model that fixed `private-view-makes-a-large-mapping-crawl`.

**Showed.** A private mapping missed a million stores to a shared one, whether it was read by a load, a call or a forked child, or after a resume.

**Cause.** As for [`private-mapping-misses-unsaved-stores`](private-mapping-misses-unsaved-stores.md).

**Fix.** [The bar on private reads](private-view-makes-a-large-mapping-crawl.md), which this case guards.

**Test.** `tests/bugs/cases/private-mapping-misses-stores-of-a-hot-loop`.
