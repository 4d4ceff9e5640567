# `parents-setpgid-comes-too-late`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** Just after `fork`, only the parent calls `setpgid`. Natively it nearly always comes before the child's `execve`. Here it never does, and fails with EACCES.

**Cause.** The forking thread plays the child until its `execve`, and only then returns to the parent.

**Open.** Linux lets the child run first too, and then gives the same `EACCES`. That is why POSIX has both parent and child make the call, and a program that does so is right here. Two ways to let the parent win were thought through, and not built. To keep the group only in our table hides it from the command, which would then signal the wrong one. To hold each new command until its parent's next call, and have the tracer make the call for it, delays every command whose parent computes. The second is left to try.

**Test.** `tests/bugs/cases/parents-setpgid-comes-too-late`.
