# `another-users-store-to-a-large-mapping-is-undone-unseen`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** [`another-users-store-is-undone-unseen`](another-users-store-is-undone-unseen.md), where the job holds 16 MiB of the file.

**Cause.** Only the bytes show such a store, and beyond 8 MiB they are compared only now and then.

**Open.** To compare at every piece of news is right at any size. But a job that maps the site's database of 50 GB from `/dev/shm` would read it all at each `open`, and never end. A direct mapping is as slow. Leases and `/proc` are closed to us, and inotify sees no store through a mapping.

**Test.** `tests/bugs/cases/another-users-store-to-a-large-mapping-is-undone-unseen`.
