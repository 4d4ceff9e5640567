# A rollback was unnoticed on another machine

**Showed.** The file system with the job's directory, its stores and the user's state directory was rolled back. A launcher on another machine went on, and exited 0 with its lines twice.

**Cause.** Every witness was on that file system, or on the first machine.

**Fix.** If the working directory is on another file system, an extended attribute there has the record's revision. It is set at a takeover and at a stop, when no program runs. Where there can be none, the bug remains: `rollback-is-unnoticed-without-extended-attributes`.

**Test.** `tests/bugs/cases/rollback-is-unnoticed-on-another-machine`.

**Cost.** The working directory gets an attribute `user.tessellate.N`, which goes when the job ends or is removed.
