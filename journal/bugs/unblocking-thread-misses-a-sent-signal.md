# A thread that unblocked a sent signal ran no handler

**Found by** a model that followed up old suspicions and wrote none of that code.

**Showed.** Every thread blocks a signal. One calls `kill(getpid())`, and then tells another through memory to unblock it. No handler had run when that returned. It ran later. It shows when some of the launcher's packets to a node are lost.

**Cause.** The sender waited only until the main thread had passed the signal on. The pokes for the other threads could be overtaken by pages, which go from node to node.

**Fix.** The table notes who was poked and has yet to look. The sender waits until all have, or one has taken the signal. So does a main thread that blocks the signal that it sends.

**Cost.** Such a `kill` makes one more call to the launcher, or two on the main thread. If every thread blocks the signal, it waits for the slowest node.

**Test.** `tests/bugs/cases/unblocking-thread-misses-a-sent-signal`.
