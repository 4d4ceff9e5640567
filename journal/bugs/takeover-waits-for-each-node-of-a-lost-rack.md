# `takeover-waits-for-each-node-of-a-lost-rack`

**Found by** a test of many nodes and threads.

**Showed.** The launcher runs on the first of 20 standing nodes. The rack with nodes 0 to 9 loses its power. Threads run again only after 140 s, and all that time nothing is said. It is 10 s more for each node that is listed before the first survivor. So a rack of 16 in the main job costs over three minutes, and one of 500 would cost 85.

**Cause.** Each deputy waited 10 s for each place before its own in the list, whether or not those nodes were alive.

**Fix.** A deputy that has seen the record stand still for 4 s leaves a note in the job's directory, and waits only for those before it that have left one (`deputy/queue.rs`). So nodes that are lost, or cannot see
the job, cost nothing, and one that declines takes its note away. Threads ran again after 41 s.

Asking the earlier daemons would need every address in every node's terms, and would still wait for the blind. Much shorter turns would have many launchers start daemons at once.

**Cost.** A deputy that is lost after leaving its note, or declines only once it has read the checkpoint, still costs 10 s. If no node can go on, a Slurm allocation is still ended only after 10 s for each.

**Test.** `tests/bugs/cases/takeover-waits-for-each-node-of-a-lost-rack`.
