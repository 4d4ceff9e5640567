# `another-users-store-to-a-large-mapping-is-undone-unseen`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** [`another-users-store-is-undone-unseen`](another-users-store-is-undone-unseen.md), where the job holds 16 MiB of the file.

**Cause.** Only the bytes show such a store, and beyond 8 MiB they are compared only now and then.

**Open.** A fix was built, and not kept: to compare at every piece of news, at any size. The case then held. But an ordinary job that only reads another user's table of 512 MiB in `/dev/shm`, and makes 200 calls of `access`, took 41 s in place of 2.1.
That is 0.2 s for each `open`, `stat` or read of a pipe, and would be 20 s with a site's database of 50 GB. Such a job would never end.

No cheap test can stand in for the comparison. The store is made and undone with no call and no fault, so only the bytes show it, and only while it lasts. Leases and `/proc` are closed to us, and inotify sees no store through a mapping.
To drop the pages instead costs as much in reading them again, and so does a direct mapping.

**Test.** `tests/bugs/cases/another-users-store-to-a-large-mapping-is-undone-unseen`.
