# A `MAP_NORESERVE` mapping cannot grow beyond the cluster's memory

**Found by** a model that followed up old suspicions and wrote none of that code.

**Showed.** `mremap` to 1 TiB gives `ENOMEM`, with a warning. Linux allows it.

**Cause.** A mapping does not remember that flag, so all growth is held to the cluster's memory.

**Open.** No fix has been tried. It needs a flag in each mapping, and so in checkpoints. Without the check, a `realloc` that Linux refuses would succeed.

**Test.** `tests/bugs/cases/unreserved-mapping-cannot-grow`.
