# `parents-setpgid-comes-too-late`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** Just after `fork`, only the parent calls `setpgid`. Natively it nearly always comes before the child's `execve`. Here it never does, and fails with EACCES.

**Cause.** The forking thread plays the child until its `execve`, and only then returns to the parent.

**Tried.** To keep the group only in our table would hide it from the command. To interrupt the command for the call could cut a write of its own short.

**Fix.** The tracer holds a forked child's new program at its first call, until the parent waits, forks, signals or uses a file, or for 20 ms. If the parent calls `setpgid` meanwhile, the tracer has the command make that call itself. A parent that takes longer gets `EACCES`, as it would on Linux. So does that of a command that is not traced, or whose own parent has tried to start a program.

**Cost.** A command begins 20 ms late if its parent only computes or sleeps after `fork`. `system`, `popen` and `posix_spawn` are not held.

**Test.** `tests/bugs/cases/parents-setpgid-comes-too-late`.
