# `migrate` leaves a thread free to move

**Found by** the gate, on overloaded cores.

**Showed.** `tessellate migrate` succeeded, and the thread was on another node a moment later.

**Cause.** By reading: a thread that had come to that node by itself was not marked as placed by hand.

**Fix.** It is marked there too. One that has already set out can still leave.

**Test.** `migrate_returns_once_the_thread_has_moved`, which does not force the race.
