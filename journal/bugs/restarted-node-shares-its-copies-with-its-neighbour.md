# `restarted-node-shares-its-copies-with-its-neighbour`

**Found by** a test of many nodes and threads.

**Showed.** Six standing nodes, with no --domain, are listed in order, two to a chassis: 0-1, 2-3 and 4-5. Node 2 restarts once, and the job takes it back by itself. All six run again, and two more checkpoints are confirmed. Then the chassis with 2 and 3 is lost. The job should go on with the other four. It says "both copies of ... are gone", waits, and halts. If those disks do not come back, all of its work is lost. With two racks of half the nodes each, one restart in each rack is enough (seen on 8 nodes: 1 and 5 restart, and then 0-3 are lost).

**Cause.** `Pool::choose` sorts a node that is away to the end of the candidates, and `join` puts one there too. The ring of partners was made from that order, and not from the user's list. So the members became 0 1 3 4 5 2, and 2 and 3 were partners.

**Fix.** The record keeps the user's list (`Nodes::listing`), with every machine that the job has had, and the ring is made from that order. A restart, a drain, a spare, a takeover or a
`resume` that names only some of them changes nobody's place. A new machine goes to the end. A spare keeps its own place, and does not take the lost node's: it stands beside the last of the list, and
would often have become that one's partner. [Copies that are made again](rejoined-nodes-leave-both-copies-in-one-rack.md) are held to the same distance.

**Cost.** One more list of names in the record, in format 6. An older job's list is the order that its members last had.

**Test.** `tests/bugs/cases/restarted-node-shares-its-copies-with-its-neighbour`.
