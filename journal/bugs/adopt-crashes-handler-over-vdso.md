# adopt-crashes-handler-over-vdso

**Showed.** A thread whose signal handler had interrupted `clock_gettime` crashed in the job, when the handler returned.

**Cause.** Only each thread's own `rip` was kept out of the kernel's vDSO, whose data pages the job lacks.

**Fix.** Each live stack is searched for a signal frame that returns there, and the adoption is then refused with "try later". Stand-in pages of zeroes would make `time` and the coarse clocks answer 0.

**Test.** `tests/bugs/cases/adopt-crashes-handler-over-vdso`.

**Cost.** A stale frame in an uninitialised local variable can cause a needless refusal.
