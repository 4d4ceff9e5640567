# After a failed adoption, a late reset hides a write's count

**Found by** a model that followed up old suspicions and wrote none of that code.

**Showed.** An adoption is refused half way through a write. The peer resets the connection between the thread's `poll` and its call for the rest. The program gets the error, and never the count.

**Cause.** That call uses the error up, and [can return only one of the two](failed-adoption-loses-bytes-before-a-reset.md).

**Open.** To return the count [hides the reset](failed-adoption-hides-a-reset.md). No way is known to put a socket's error back.

**Test.** `tests/bugs/cases/failed-adoption-hides-a-count-at-a-late-reset`.
