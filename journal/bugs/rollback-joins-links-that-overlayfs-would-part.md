# A rollback joined links that overlayfs would part

**Showed.** The job renamed one hard link of the lower layer over another. A restore would make them true links, for which that call does nothing. The job halted only if it saw such a rename take effect, which left out `unlink`.

**Cause.** No call can put a name back in the lower layer.

**Fix.** On overlayfs, moving or removing an unwritten file with several links cannot be undone. The job asks for a checkpoint, and halts if a failure comes first.

**Test.** `tests/bugs/cases/rollback-joins-links-that-overlayfs-would-part`.

**Cost.** A checkpoint, or that halt, also for links that are true ones.
