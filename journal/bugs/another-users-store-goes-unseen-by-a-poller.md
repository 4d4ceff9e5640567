# `another-users-store-goes-unseen-by-a-poller`

**Found by** a model that read the code, while it fixed [the same for a large mapping](another-users-store-to-a-large-mapping-is-undone-unseen.md).

**Showed.** [`another-users-store-is-undone-unseen`](another-users-store-is-undone-unseen.md), where the word comes by a plain file that the job has open and polls by `read`.

**Cause.** After a call on an open file, only the mapped file's times were looked at.

**Fix.** The pages of a file that other users can write are compared then too. A read is spared if its file's times are older than the last comparison, so the job's inputs cost nothing.

**Cost.** With such a mapping, `fstat`, a seek to the end and a read of a file that has just changed cost as much as an `open`.

**Test.** `tests/bugs/cases/another-users-store-goes-unseen-by-a-poller`.
