# An inherited lock stopped every recovery

**Showed.** Under `flock job.lock tessellate run`, a recovery halted, because it could not take that lock.

**Cause.** The file was opened afresh and locked, while the launcher's inherited descriptor still held the lock.

**Fix.** An input goes back into the given descriptor, which has the lock. Where it must be opened again, see [the later fix](inherited-lock-is-not-taken-again.md).

**Test.** `tests/bugs/cases/inherited-lock-stops-recovery`.
