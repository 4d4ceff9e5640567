# Saving a page undid another process's bytes in it

**Showed.** Two tasks filled slices of a file that met within a page. Ours wrote the whole page back, over the other's part.

**Cause.** Pages were saved whole.

**Fix.** Only the bytes that differ from the page's [baseline](shared-mapping-reverts-others-writes.md) are written, after a recovery too.

**Test.** `tests/bugs/cases/shared-page-reverts-others-bytes`.
