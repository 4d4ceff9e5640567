# Adoption cut a `recvmmsg` short

**Showed.** A program had one of two messages when it was stopped. The call returned 1, and the next one on that socket failed.

**Cause.** Linux ends the call at the stop, and leaves the interruption in the socket as its error.

**Fix.** `mend_receipts` in `adopt/src/transfers.rs` takes that error away, and has the job, or else the program, receive the other messages.
What is left is in `adopt-cuts-a-message-short`.

**Test.** `tests/bugs/cases/adopt-cuts-recvmmsg-short`.
