# `adopt-cuts-a-message-short`

**Showed.** a program enters a `recvmmsg` with MSG_WAITALL just as it is adopted, and gets a message short. By reading, a `sendmmsg` that had over 256 messages to go returns a short count after a failed adoption. So does a `copy_file_range` within one file. Each count is true, and a program that looks at it loses nothing.

**Cause.** `adopt/src/transfers.rs` makes one call for the rest, on copies of the messages that lie on the thread's stack.

**Tried.** a program that waits in one of the first two is now refused without a stop (`adopt-stops-a-call-that-it-cannot-mend`). That leaves a call that begins between the look and the stop, or is not waiting. The copy was mended, and that was undone (tests/bugs/cases/adopt-copies-a-file-into-itself-twice/fix.md). To mend a message was not tried: the later ones' addresses, flags and control data would have to be copied back, and the planted code has little room left.

**Fix.** The planted code goes round twice: first for what is left of the last message, on a copy of its header, and then for the later ones, on the program's own array. So nothing is copied back, and there is no limit of 256. Bytes that Linux had put in the next message meanwhile are moved up. The refusal before the stop is gone. For the copy, see `adopt-cuts-a-copy-within-a-file-short`.

**Test.** `tests/bugs/cases/adopt-cuts-a-message-short`.

**Cost.** The planted code takes 75 more bytes of the vDSO's padding, and 20 fewer of its spare section.
