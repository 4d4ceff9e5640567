# `takeover-waits-for-each-node-of-a-lost-rack`

**Found by** a test of many nodes and threads.

**Showed.** The launcher runs on the first of 20 standing nodes. The rack with nodes 0 to 9 loses its power. Threads run again only after 140 s, and all that time nothing is said. It is 10 s more for each node that is listed before the first survivor. So a rack of 16 in the main job costs over three minutes, and one of 500 would cost 85.

**Cause.** Each deputy waits TURN, which is 10 s, times its place in the list, whether or not those before it are alive (crates/launcher/src/deputy/watch.rs:50). Read, and the control and the times fit.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/takeover-waits-for-each-node-of-a-lost-rack`.
