# A node that fell silent in a recovery stalled it for a minute

**Showed.** A node answered the roll call and was then paused. Threads ran again after 68 s.

**Cause.** The new epoch's record was written with the patience of a large transfer, 60 s, while no thread ran.

**Fix.** An opening waits for that write as long as for the marks that follow it, 10 s. The next roll call then waits only 1 s for that node.

**Test.** `tests/bugs/cases/pause-during-recovery-stalls-a-minute`.

**Cost.** A disk that takes over 10 s for one small write fails that attempt. Its mark would have done so already.
