# After a failed adoption, a late reset hid a write's count if a reply was unread

**Showed.** While [a late reset was put back](failed-adoption-hides-a-count-at-a-late-reset.md), the write still gave the error in place of its count if an unread reply was large, or the program had threads.

**Cause.** The reply had to be taken from the socket and sent again. Another thread might have read meanwhile, and a new connection's window might not have taken it. So the reset was not put back.

**Fix.** No reset is put back. The program [is ended](failed-adoption-ends-the-program-at-a-late-reset.md).

**Test.** `tests/bugs/cases/failed-adoption-hides-a-count-before-an-unread-reply`.
