# `another-users-store-to-a-large-mapping-is-undone-unseen`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** [`another-users-store-is-undone-unseen`](another-users-store-is-undone-unseen.md), where the job holds 16 MiB of the file.

**Cause.** Only the bytes show such a store, and beyond 8 MiB they are compared only now and then.

**Fix.** They are compared at any size. That was first built and dropped for its cost, but a wrong answer is worse.
A file is spared if its times will show the next store, or if a lease shows that nobody can write. The times are now also used for a large mapping that can be stored to, once its file has been synced.

Nothing cheaper can stand in for the comparison. The store is made and undone with no call and no fault, so only the bytes show it, and only while it lasts. Leases and `/proc` are closed to us, and inotify sees no store through a mapping.
A read-only mode or mount proves nothing, since a mapping may be older than the one or come through another mount. To drop the pages instead costs as much in reading them again, and so does a direct mapping.

**Cost.** 200 calls of `access`, while the job holds 512 MiB, on a busy host:

| The file | Mapped to | Before | After |
|---|---|---|---|
| Another user's, on tmpfs | Read | 0.03 s | 29 s |
| A copy of one's own, on tmpfs | Read, or write | 0.03 s | 0.03 s |
| Another user's, on ext4 | Read, or write | 0.002 s | 0.002 s |

With a site's table of 50 GB in `/dev/shm`, each such call would take 15 s. So [a warning](comparing-a-mapping-slows-the-job-in-silence.md) says how to avoid it.

**Test.** `tests/bugs/cases/another-users-store-to-a-large-mapping-is-undone-unseen`.
