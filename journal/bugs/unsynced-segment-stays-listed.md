# A segment stayed listed though its directory could not be synced

**Found by** a model that followed up old suspicions and wrote none of that code.

**Showed.** In 0.2.0 the checkpoint failed, but its segments stayed in the stores, where whatever is listed counts as a copy. No loss was shown.

**Cause.** A segment was renamed into place before the sync, and left there if that failed.

**Fix.** `JobShelf::publish` removes it then.

**Cost.** None.

**Test.** `tests/bugs/cases/unsynced-segment-stays-listed`.
