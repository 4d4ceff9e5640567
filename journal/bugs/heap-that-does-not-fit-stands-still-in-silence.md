# A heap that did not fit stood still in silence

**Found by** a model that wrote none of the code, putting the main job's path under stress.

**Showed.** A heap that outgrew the cluster halted only after a silent wait that grew with a node's memory: 12 s on nodes of 32 MiB, and 119 s on nodes of 256.

**Cause.** The evictor gave up after 500 hopeless rounds, and each round read every page of the node for zeroes.

**Fix.** Nodes say whether they have room, and the wait is a time: see [a full cluster](../memory/a-full-cluster.md).

**Test.** `tests/bugs/cases/heap-that-does-not-fit-stands-still-in-silence`.
