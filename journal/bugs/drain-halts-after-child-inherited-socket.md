# drain-halts-after-child-inherited-socket

**Showed.** A drain reset a connection and halted the job, because a child had once inherited it.

**Cause.** Such a socket was never kept across epochs.

**Fix.** It is kept if its version is the checkpoint's. No checkpoint is taken while a descendant lives, and the next child changes the version.

**Test.** `tests/bugs/cases/drain-halts-after-child-inherited-socket`.
