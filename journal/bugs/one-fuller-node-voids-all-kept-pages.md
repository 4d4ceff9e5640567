# `one-fuller-node-voids-all-kept-pages`

**Found by** a run on 32 machines, or a review.

**Showed.** Six nodes of 300 MiB each own 72 MiB, and the first owns 78 more, so it is half full. Another node joins. All should keep their pages, but none does, and the whole heap is read from the stores again. On 32 machines with budgets of 28 GB the first node owned 15 GB and the others 5, so each of five changes of epoch kept nothing, and read 158 GB in 16 to 37 s. The number of nodes, and whether the blocks compress, make no difference. The first node is usually the fullest, since threads start there.

**Cause.** crates/launcher/src/epoch/start/keeping.rs:40 wants room for a node's kept bytes *plus* its share, though those are the same pages, and each kept chunk is freed as it is loaded (crates/worker/src/checkpoint/remains.rs:82). That fails from 7/16 of the budget. Line 43 then turns keeping off for *all* nodes. Confirmed: the control differs only in the first node's bytes.

**Fix.** The launcher no longer decides. Every worker of over 64 MiB leaves its pages, however full it is. The next one frees them as its own frames grow, so that the two stay under the mark at which it would evict (`crates/worker/src/checkpoint/holding.rs`). Copies go first, and the pages that it is to load last. The simulator already restored copies beside evictions.

**Cost.** A thread looks at two counts every 5 ms while nodes load. A full node holds two workers' own memory for that time.

**Still so.** One changed page makes a node read the whole block of 2 MiB that has its chunk. So scattered changes since the checkpoint still make a recovery read most of the heap.

**Test.** `tests/bugs/cases/one-fuller-node-voids-all-kept-pages`. `nodes_that_are_nearly_full_of_copies_keep_their_pages` has full nodes.
