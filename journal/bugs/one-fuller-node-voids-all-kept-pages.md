# `one-fuller-node-voids-all-kept-pages`

**Found by** a review, a run on machines or a lead.

**Showed.** six nodes of 300 MiB each own 72 MiB, and the first owns 78 more, so it is half full. Another node joins. All should keep their pages, but none does, and the whole heap is read from the stores again. On 32 machines with budgets of 28 GB the first node owned 15 GB and the others 5, so each of five changes of epoch kept nothing, and read 158 GB in 16 to 37 s. The number of nodes, and whether the blocks compress, make no difference. The first node is usually the fullest, since threads start there.

**Cause.** crates/launcher/src/epoch/start/keeping.rs:40 wants room for a node's kept bytes *plus* its share, though those are the same pages, and each kept chunk is freed as it is loaded (crates/worker/src/checkpoint/remains.rs:82). That fails from 7/16 of the budget. Line 43 then turns keeping off for *all* nodes. Confirmed: the control differs only in the first node's bytes.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/one-fuller-node-voids-all-kept-pages`.
