# A copied mapping was shared unsafely

**Showed.** With another process on the same large mapped file, additions to a counter were lost, and a store that the job had told of was not there to read.

**Cause.** The copy followed the file, late, and its stores were merged into the file only when it was unmapped or synced.

**Fix.** The job halts if another process changes a page that it holds. Its stores are saved before any call that could tell of them, and before a store to a direct mapping.
[The journal](../linux/sharing-mapped-files.md) has the design and its cost.
