# fork-of-a-fresh-heap-runs-out-of-memory

**Showed.** On overloaded cores [fork-then-exec-runs-out-of-memory](fork-then-exec-runs-out-of-memory.md) failed now and then: the child got a copy that did not fit.

**Cause.** The launcher judged the room, and the time that a copy would take, by the nodes' last heartbeats. What had been filled in the last second did not count, so the child had only the short deadline.

**Fix.** The forking thread counts all nodes' dirty memory once the other threads have stopped, and sends that with its call. While that child is played, the larger of the two figures counts.

**Not chosen.** To wait for the next heartbeats would stop the program for up to a second at each child that stays.

**Test.** `tests/bugs/cases/fork-of-a-fresh-heap-runs-out-of-memory`. Its child computes for 0.3 s, so it needs no load.

**Cost.** One more question to all nodes at each `fork`.
