# A `MAP_NORESERVE` mapping cannot grow beyond the cluster's memory

**Found by** a model that followed up old suspicions and wrote none of that code.

**Showed.** `mremap` to 1 TiB gives `ENOMEM`, with a warning. Linux allows it.

**Cause.** A mapping does not remember that flag, so all growth is held to the cluster's memory.

**Fix.** The flag is [a mark of the mapping](lock-on-future-mappings-copies-nothing.md), and spares its growth the check.

**Cost.** None.

**Test.** `tests/bugs/cases/unreserved-mapping-cannot-grow`.
