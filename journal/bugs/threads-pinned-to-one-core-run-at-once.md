# Threads that were pinned to one core ran at once

**Showed.** Two such threads counted with an `inc` that has no lock, and counts were lost.

**Cause.** A thread's mask was only reported back to it.

**Fix.** A thread asks for its mask when it arrives on a node, and when that changes. Those on one node that are pinned to the same single core are given one
real core. On different nodes, an instruction has its page to itself anyway.

**Test.** `tests/bugs/cases/threads-pinned-to-one-core-run-at-once`.

**Cost.** One more call to the origin when a thread starts or migrates. Threads that all inherit one core now use one core of each node, as they asked.
