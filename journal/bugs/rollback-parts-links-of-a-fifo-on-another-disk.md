# A rollback parted the links of a FIFO on another disk

**Showed.** The job removed one of a FIFO's two names, on another file system than its directory's. After a rollback they were two FIFOs.

**Cause.** No link to it could be kept, so the restore made another like it.

**Fix.** Removing such a node cannot be undone, unless the job made it. The same holds if the link is given up for a child. The job asks for a checkpoint, and halts if a failure comes first.

**Test.** `tests/bugs/cases/rollback-parts-links-of-a-fifo-on-another-disk`.

**Cost.** A checkpoint, or that halt.
