# `many-nodes-take-the-programs-descriptors`

**Found by** a test of many nodes and threads.

**Showed.** Under `ulimit -Hn 1024` a program should have about 768 descriptors. This one opens 600, which works natively and on two nodes. On 48 nodes it gets EMFILE at 466, with a warning. The launcher holds three to five descriptors for each node, so on 150 nodes about 190 are left. By those figures none would be on 220 nodes, nor on 1,000 under the limit of 4,096 that some hosts have.

**Cause.** `will_open` (crates/origin/src/files/open.rs:41) compares the launcher's lowest free descriptor with the limit. So its own lifelines, control connections and lanes count against the program's share, and the quarter that is "enough for the connections to the nodes" is kept back besides. Read, and the counts fit.

**Fix.** The program's share is fixed when the job starts, in `crates/origin/src/files/quota.rs`, and only its own descriptors count against it. The launcher keeps its quarter, or what its nodes need if that is more, but not both.
It had 56, 117 and 287 descriptors on 2, 12 and 48 nodes, and 63, 129 and 313 in a checkpoint or a recovery. So under a limit of 1,024 the program has 768 on up to 20 nodes, and 616 on 48.

A first fix promised 768 on any number of nodes, and halted if the launcher ran short. That [halted programs](waiting-threads-halt-a-program-that-fills-its-descriptors.md) that would have made do with fewer.

**Cost.** Near the limit, each `open` counts the program's files.

**Test.** `tests/bugs/cases/many-nodes-take-the-programs-descriptors`.
