# `rollback-misses-a-write-to-a-mapped-file-on-a-server`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The job stores to a shared mapping of its output on a server. Another process corrects a word in a page that the job never touches, and the job stores again. A recovery undoes the correction, with no copy or warning.

**Cause.** restore/patch.rs: `has_lost_count` wants `Deed::Overwrote`, which tracker/others.rs notes for calls alone. Only read.

**Open.** One fix was built: to set the blocks aside whether or not a call has overwritten the file. The case still showed the loss, so that is not the only cause. The other was not found.

**Test.** `tests/bugs/cases/rollback-misses-a-write-to-a-mapped-file-on-a-server`.
