# `recovery-shows-a-locked-file-as-deleted`

**Found by** a random test of the gate.

**Showed.** A program has a file locked at its checkpoint, and then removes one of its two names. After a recovery the name is back, but `/proc/self/fd` calls the file deleted. That failed `state_of_every_kind_looks_the_same_after_a_restore` now and then.

**Cause.** The program got back the description that had kept its lock, and that belongs to the removed name.

**Fix.** Such a file is opened again by its name, and the lock passes to the new description.

**Cost.** For a moment the lock is free. If another process is then holding it, through the other name, the job halts.

**Test.** `tests/bugs/cases/recovery-shows-a-locked-file-as-deleted`.
