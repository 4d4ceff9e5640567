# `output-deleted-long-before-a-stop-does-not-come-back`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** An engine cancels a job and deletes its outputs, and the scheduler's signal comes seconds later. The same command ends with status 0, without those outputs.

**Cause.** Only a loss within a second of the signal was laid to an engine. Any other was taken for a collector's.

**Fix.** A stop's checkpoint saves an output that is open or named by the command if it went in the last two minutes. Every checkpoint lists the other outputs that went in its last two minutes, and the same command is refused without them. A requeue and `resume` go on.

**Tried.** To refuse for any output that ever went would stop every chain of submissions whose results are shipped as they come. So those that went earlier, and unnamed ones in a directory from which the checkpoint before had found files taken, count as collected: see [`engines-deletion-passes-for-a-collectors`](engines-deletion-passes-for-a-collectors.md).

**Cost.** That refusal, and a field in format 4.

**Test.** `tests/bugs/cases/output-deleted-long-before-a-stop-does-not-come-back`.
