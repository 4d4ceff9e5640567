# `childs-file-under-etc-is-never-synced`

**Found by** the model that fixed [`fuse-is-never-asked-to-sync`](fuse-is-never-asked-to-sync.md).

**Showed.** A child wrote under `/etc`, on FUSE. The status was 0, and the server had been asked to sync nothing.

**Cause.** Names under the machine's own directories are no inputs or outputs, and were dropped before they were noted for a sync.

**Fix.** They are synced like any other. A path through `/dev` or `/proc` is still not followed, since it would lead elsewhere for the launcher.

**Test.** `tests/bugs/cases/childs-file-under-etc-is-never-synced`.
