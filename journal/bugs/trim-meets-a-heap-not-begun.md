# `malloc_trim` could take a relay for an inbox

**Showed.** It was found by reading, and never seen. A thread that visits all heaps could reach one that had just been claimed.

**Cause.** Its arena's id was still 0, so the first relay was taken for its inbox, and damaged if it was locked at that instant. A thread
that borrowed the last heap could do the same.

**Fix.** An arena takes its id from its own address, under its lock, whichever thread is first.

**Test.** `a_heap_that_was_only_claimed_knows_its_id` in `crates/allocator/src/heap.rs`.
