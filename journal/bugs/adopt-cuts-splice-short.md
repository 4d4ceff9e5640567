# Adoption cut a `splice` short

**Showed.** A program was stopped half way through a blocking `splice` from a pipe to a socket. The call returned 302,621 of 1,048,576 bytes.

**Cause.** Linux ends the call at the stop, and `adopt/src/transfers.rs` did not know it.

**Fix.** `mend_copy` has the program make a call for the rest, which does not wait for its pipe. A job has no `splice`, so the adoption is refused for now.
What is left is in `adopt-cuts-a-message-short`.

**Test.** `tests/bugs/cases/adopt-cuts-splice-short`.

**Cost.** A program cannot be adopted while it is half way through a `splice`. The planted code grows from 127 bytes to 152.
