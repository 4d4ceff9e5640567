# `fork-waits-a-minute-for-room-that-is-there`

**Found by** the conformance guest `fork_shared`, once children read their own clean pages.

**Showed.** A child that was forked just after much memory had been freed kept the job stopped for a minute.

**Cause.** Whether there is room for a copy goes by the nodes' last reports, and was not asked again when newer ones came. It also counted clean pages and read copies, which are neither copied nor in the way.

**Fix.** Each report wakes the origin's timekeeper, and during a fork says how much of the node's memory is spare. The first alone mended the case, but not `churn::fork_shared`.

**Test.** `tests/bugs/cases/fork-waits-a-minute-for-room-that-is-there`.
