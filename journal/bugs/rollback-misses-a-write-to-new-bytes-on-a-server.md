# `rollback-misses-a-write-to-new-bytes-on-a-server`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** On a file server, the job adds to its files after its checkpoint, and makes another. A process corrects a word in each, and keeps its length. The rollback undoes that, with no copy or warning.

**Cause.** On a server only lengths are watched, and the count covers only the bytes that a file had at the checkpoint.

**Fix.** The end that is cut is copied first. A file that the job has made since is moved aside in place of being deleted, with one warning for all. See [the decision](../failures/files-on-servers.md).

**Cost.** Room for the undone bytes, at each rollback, until the user removes them.

**Test.** `tests/bugs/cases/rollback-misses-a-write-to-new-bytes-on-a-server`.
