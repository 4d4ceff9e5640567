# A heap that fitted was "out of memory" over a slow link

**Showed.** A table of 800 MiB on two nodes of 512 MiB, over a link of 25 MB/s, halted with "out of memory".

**Cause.** The evictor waited only 20 ms for each offer of 4 MiB to leave, so it soon had offered the whole node. The taker reserves a frame
for each page, so it was full of pages that had yet to come, and each refused round counted as hopeless.

**Fix.** A node has at most two offers on their way, and asks the taker which pages have yet to arrive (`paging/src/eviction/offers.rs`). A
round counts as hopeless only after all have arrived.

**Test.** `tests/bugs/cases/slow-link-false-out-of-memory`.
`scripts/campaign-miniature` ran out of memory too, in one run at 13fc655. In one run with the fixes it gave the native answer, with a pause of 122 ms.

**Cost.** One new message between workers, and one more round trip for each 4 MiB that is handed over.
