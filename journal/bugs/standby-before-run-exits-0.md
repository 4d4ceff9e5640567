# A standby that came before `run` gave the last job's 0

**Showed.** With a key or a directory that had been used before, a standby that started first said that the job had finished, and exited 0.

**Cause.** It believed any finished record, even one that it had never seen running.

**Fix.** It waits for another job, and halts if none comes in a minute.

**Test.** `tests/bugs/cases/standby-before-run-exits-0`.

**Cost.** A standby that comes after its job's end halts, since [it cannot be told from an early one](early-standby-gives-the-last-jobs-status.md).
