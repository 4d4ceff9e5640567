# `rdpid-gives-pinned-thread-another-cpu`

**Found by** a model that fixed the same for `rdtscp`.

**Showed.** A pinned thread read the number of its node's real core with `rdpid`.

**Cause.** The instruction cannot be made to trap.

**Fix.** The job halts when a thread is pinned and any mapped code has the instruction.

**Test.** `tests/bugs/cases/rdpid-gives-pinned-thread-another-cpu`.

**Cost.** Such a program does not run unless its pinning is turned off, even if it never uses the answer.
