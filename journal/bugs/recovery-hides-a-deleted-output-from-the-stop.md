# `recovery-hides-a-deleted-output-from-the-stop`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The job appends rows to its output by name, and has a confirmed checkpoint. An engine cancels it: the output is deleted, a worker is killed, and SIGTERM reaches the launcher just after the recovery. The same command gives 0, and the rows from before the checkpoint are gone. Without the kill they come back, as they did with it before 8f31c0c5.

**Cause.** crates/rollback/src/restore/others.rs:444 (`is_idle_queue`) gives the file up, and the new ledger has no `last_loss`. So the stop commits a checkpoint without it. Read; the control fits it.

**Fix.** A restore tells the new ledger what it has left deleted or emptied, and the next cut counts that as lost.

**Cost.** Such a stop loses the work since the recovery.

**Test.** `tests/bugs/cases/recovery-hides-a-deleted-output-from-the-stop`.
