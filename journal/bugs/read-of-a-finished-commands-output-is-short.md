# One read of a finished command's output was short

**Showed.** A program waited for a command, and then read its 39 kB of output in one call. If a checkpoint had fallen due meanwhile, it got 28 kB.

**Cause.** [The spool](no-checkpoint-while-child-runs.md) fills the program's new pipe less than half, so that no write is cut in two.

**Fix.** The new pipe has four times the size of the old one, if the kernel allows that. `F_GETPIPE_SZ` shows it.

**Test.** `read-of-a-finished-commands-output-is-short`.
