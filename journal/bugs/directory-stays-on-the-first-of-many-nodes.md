# `directory-stays-on-the-first-of-many-nodes`

**Found by** a review, a run on machines or a lead.

**Showed.** a job has more nodes than --connections, which is 256 by default. Its threads are spread, but the whole directory stays on node 0, so every miss of every node goes there, until a recovery. With one connection more, each node has its share.

**Cause.** a job starts with the directory on node 0 (crates/paging/src/memory/mod.rs:92). crates/worker/src/placement/director.rs:188 guards *taking* it, which needs a connection to every node, but line 189 skips handing it out too. Confirmed: the control differs only in that limit.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/directory-stays-on-the-first-of-many-nodes`.
