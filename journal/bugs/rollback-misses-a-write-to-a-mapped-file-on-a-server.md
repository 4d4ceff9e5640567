# `rollback-misses-a-write-to-a-mapped-file-on-a-server`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The job stores to a shared mapping of its output on a server. Another process corrects a word in a page that the job never touches, and the job stores again. A recovery undoes the correction, with no copy or warning.

**Cause.** restore/patch.rs: `has_lost_count` wants `Deed::Overwrote`, which tracker/others.rs notes for calls alone. Only read.

**Fix.** There was a second cause, so a first fix did nothing: a mapped file counts as one whose users take turns, and those were exempt too. Now the blocks that go back are copied whenever no count proves them the job's. See [the decision](../failures/files-on-servers.md).

**Cost.** A copy and a warning at each rollback of a mapped output.

**Test.** `tests/bugs/cases/rollback-misses-a-write-to-a-mapped-file-on-a-server`.
