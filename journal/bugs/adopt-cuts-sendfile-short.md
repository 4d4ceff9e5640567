# Adoption cut a `sendfile` short

**Showed.** A program that was adopted in one blocking `sendfile` got a short count.

**Cause.** `adopt/src/transfers.rs` did not know the call.

**Fix.** It goes on from that count, in the job or in the original. Not so into a pipe, which Linux too gives only what fits.

**Test.** `tests/bugs/cases/adopt-cuts-sendfile-short`.
