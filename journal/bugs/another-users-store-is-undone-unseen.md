# `another-users-store-is-undone-unseen`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** Another user's process stores to its file on tmpfs, says so, and undoes the store 3 ms later. In between the job loaded the old byte.

**Cause.** Pages were compared at a piece of news only if a lease or `/proc` showed a writer. Neither works across users, and not to know was taken for no.

**Fix.** The pages of another user's file are compared in any case, if its times cannot tell and the job holds up to 8 MiB. [That limit went later](another-users-store-to-a-large-mapping-is-undone-unseen.md).

**Cost.** With such a mapping, each `open`, `stat` or read of a pipe first reads up to 8 MiB.

**Test.** `tests/bugs/cases/another-users-store-is-undone-unseen`.
