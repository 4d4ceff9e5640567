# After a failed adoption, a cancelled thread ran no destructors

**Showed.** An adoption was refused half way through a `write`. The thread was later cancelled in that call, and its destructors did not run.

**Cause.** [The code that finishes the call](failed-adoption-cuts-write-short.md) had no unwind table, and lay beyond the vDSO's segment, where no unwinder looks.

**Fix.** It replaces the vDSO's list of patches, which only the kernel's start had a use for. The last entry of the vDSO's unwind table is made to cover it (`adopt/src/planting.rs`).

**Test.** `tests/bugs/cases/cancel-after-failed-adoption-skips-destructors`.

**Cost.** If a kernel's list is under 127 bytes, or its table has another form, the code has no table as before.
