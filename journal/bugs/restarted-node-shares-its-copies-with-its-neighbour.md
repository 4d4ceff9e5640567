# `restarted-node-shares-its-copies-with-its-neighbour`

**Found by** a test of many nodes and threads.

**Showed.** Six standing nodes, with no --domain, are listed in order, two to a chassis: 0-1, 2-3 and 4-5. Node 2 restarts once, and the job takes it back by itself. All six run again, and two more checkpoints are confirmed. Then the chassis with 2 and 3 is lost. The job should go on with the other four. It says "both copies of ... are gone", waits, and halts. If those disks do not come back, all of its work is lost. With two racks of half the nodes each, one restart in each rack is enough (seen on 8 nodes: 1 and 5 restart, and then 0-3 are lost).

**Cause.** `choose` sorts a node that is away to the end of `candidates` for good (crates/launcher/src/pool/choice.rs:42), and `join` puts one there too. The ring of partners is made from that order, and not from the user's list (crates/launcher/src/commit/coordinator/striping.rs:103). So the members become 0 1 3 4 5 2, and 2 and 3 are partners. Read, and confirmed by the order that `status` shows.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/restarted-node-shares-its-copies-with-its-neighbour`.
