# Adoption cut a `copy_file_range` short

**Showed.** A copy of 16 MiB returned a short count if `adopt` stopped the program meanwhile.

**Cause.** Linux ends the call at the stop, and `adopt/src/transfers.rs` did not know it.

**Fix.** `mend_copy` has the job, or else the program, copy the rest and return the sum.

**Test.** `tests/bugs/cases/adopt-cuts-copy-short`.
