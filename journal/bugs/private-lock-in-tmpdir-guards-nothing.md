# `private-lock-in-tmpdir-guards-nothing`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. One user's processes take turns at a queue by an O_EXCL file of mode 0600 with a FIXED name in $TMPDIR (as under umask 077). The job has it at a checkpoint, and has listed the queue. It ends its turn, another process has one and renames an item, and a node is lost. The job goes on in the midst of its turn with the old listing, and gives 0 with a sum that no order of turns gives. cf150497 halted, and so does this release at mode 0644.

**Cause.** rollback/src/restore/turns.rs `may_guard`: `is_private && is_temporary(guard)` takes it for mkstemp's. Read; the control fits.

**Fix.** That exception has gone. It is enough that the job must have listed the directory while it had the name.

**Test.** `tests/bugs/cases/private-lock-in-tmpdir-guards-nothing`.
