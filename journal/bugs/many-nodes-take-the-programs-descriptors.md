# `many-nodes-take-the-programs-descriptors`

**Found by** a test of many nodes and threads.

**Showed.** Under `ulimit -Hn 1024` a program should have about 768 descriptors. This one opens 600, which works natively and on two nodes. On 48 nodes it gets EMFILE at 466, with a warning. The launcher holds three to five descriptors for each node, so on 150 nodes about 190 are left. By those figures none would be on 220 nodes, nor on 1,000 under the limit of 4,096 that some hosts have.

**Cause.** `will_open` (crates/origin/src/files/open.rs:41) compares the launcher's lowest free descriptor with the limit. So its own lifelines, control connections and lanes count against the program's share, and the quarter that is "enough for the connections to the nodes" is kept back besides. Read, and the counts fit.

**Fix.** `crates/origin/src/files/quota.rs` counts the program's own descriptors, and gives `EMFILE` only once it has its whole share. Half of what is kept back is for the launcher's standing connections.
If those take more, and the program really needs its last descriptors, the job halts and asks for a higher `ulimit -Hn`. A refusal at the start would also have stopped the many jobs that open a dozen files.

**Cost.** Near the limit, each `open` counts the program's files.

**Test.** `tests/bugs/cases/many-nodes-take-the-programs-descriptors`.
