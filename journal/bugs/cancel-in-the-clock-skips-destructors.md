# `cancel-in-the-clock-skips-destructors`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** A thread that may be cancelled at any time holds a guard, as a C++ destructor would, and polls the clock. Natively its clean-up always runs when it is cancelled. Here it is often skipped, in silence. `backtrace` in a handler stops short in the same place, and an exception that a handler throws would find no catcher.

**Cause.** crates/sys/src/vdso/image.rs makes a vDSO with no unwind tables, so unwinding ends at a signal that came inside it. Only read; the control fits.

**Fix.** The vDSO has an unwind table, and the gate puts `rsp` back before it returns there. In an adopted process our code and table take the place of the kernel's. The guest `cancel_in_clock` covers that.

**Test.** `tests/bugs/cases/cancel-in-the-clock-skips-destructors`.

**Cost.** A job that an earlier release began keeps its old vDSO.
