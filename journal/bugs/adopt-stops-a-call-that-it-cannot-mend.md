# Adoption stopped a call that it could not mend

**Showed.** A program waited inside a message of a `recvmmsg` with `MSG_WAITALL`. It was adopted, and got one byte of three.

**Cause.** The stop ends the call, and the call for the rest can only begin with a new message. For a `sendmmsg` it takes at most 256.

**Fix.** `transfers::check` reads in `/proc` what each thread waits in, and refuses such a program before anything is stopped.
A call that begins after that look is still open as `adopt-cuts-a-message-short`.

**Test.** `tests/bugs/cases/adopt-stops-a-call-that-it-cannot-mend`.

**Cost.** The program is refused even if the stop would have done no harm, as when nothing has come yet.
