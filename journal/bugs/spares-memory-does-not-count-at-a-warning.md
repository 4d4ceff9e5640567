# `spares-memory-does-not-count-at-a-warning`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** A heap of 90 MiB is on two nodes of 64 MiB, with a spare. One node gets SIGTERM. The spare should take its place, with nothing undone. The job says "cannot do without" it, since "the other nodes have too little memory". It lets the daemon end, loses the node, and goes back to its checkpoint, on the spare. By reading, a job that has used a socket or run a command since then halts. Any job that needs all of its nodes' memory is hit.

**Cause.** crates/launcher/src/steward/mod.rs:106 orders a plain drain. Its check of memory, in crates/launcher/src/epoch/rounds/take.rs:208, counts only the other members, which is right only for `tessellate drain`. Confirmed by the launcher's messages and the control.

**Fix.** A drain of the steward's names all the nodes that leave, and how many spares step in. A spare is taken to be as large as the largest member.

**Cost.** If a spare turns out too small, one epoch is wasted before the warned nodes are used again.

**Test.** `tests/bugs/cases/spares-memory-does-not-count-at-a-warning`.
