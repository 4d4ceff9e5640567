# `natively-overlayfs-forgets-a-failed-write`

**Found by** the model that fixed `overlay-hides-a-failed-write`.

**Showed.** Without Tessellate, a script syncs its file and its file system on overlayfs, and succeeds though the write has failed. It is the native side of `others-sync-hides-a-childs-write-error-on-overlayfs`.

**Cause.** Another process's sync had used up the news.

**No fix** is needed. If this case stops holding, Linux tells more than it did, and that limit can go.

**Test.** `tests/bugs/cases/natively-overlayfs-forgets-a-failed-write`.
