# An inherited lock was not taken again

**Showed.** A job that began under `flock(1)` went on after `resume` without that lock, even while another process had it.

**Cause.** Locks were saved only once the program had taken one itself, and [any failure to take an inherited one was excused](inherited-lock-stops-recovery.md).

**Fix.** An inherited lock is always saved. A failure is excused only if this launcher too was given that file with a lock.

**Test.** `tests/bugs/cases/inherited-lock-is-not-taken-again`.

**Cost.** A takeover halts while the old launcher or its `flock` still has the lock, as it does for the program's own locks.
