# `dead-indexes-fill-the-stores`

**Found by** a run on 32 machines, or a review.

**Showed.** A program has a page in each extent of 32 GiB, and then adds 512 KiB of new data before each of 30 checkpoints. Its stores should grow by twice that. But each checkpoint leaves a whole dead index in them for good, many times as large. A node of 200 GB has an index of 40 MB, so with one checkpoint a minute each disk gains 58 GB in 12 hours.

**Cause.** crates/checkpoint/src/save.rs:253 appends the node's whole index to the segment that has its new pages. `segment_bytes` counts only the pages (crates/checkpoint/src/changes.rs:85), so the rule that drops a segment that is half dead (line 46) never sees the index. Read, and the control agrees.

**Fix.** An index counts as dead bytes of its segment. So pages that are fewer than it are saved afresh with the next checkpoint, and the segment goes.

**Not chosen.** A segment of its own for the index: each checkpoint would make, sync and delete one more file for each node.

**Cost.** A checkpoint may write as much again as its index. In the case that is 53 MiB in all, for 15 MiB of new pages.

**Test.** `tests/bugs/cases/dead-indexes-fill-the-stores`.
