# A disk that crawled lost a healthy node

**Showed.** [The case of a slow disk](free-during-a-checkpoint-loses-a-healthy-node.md) still failed once, beside tests that kept the real disk busy. With a disk
of 2 MB/s it failed in 2 of 4 runs, and with one write in 3 s in 4 of 4.

**Cause.** Whoever forced a copy waited for room under the shard's lock, and waiters were served in no order. A poller could lose that race, or wait for such
a lock, for as long as the disk took anything at all. Meanwhile nobody read its connection.

**Fix.** Adding a copy never waits. A thread waits its turn afterwards, with no shard locked. A poller never waits, and puts coherence messages off while
its last copy is far back in the queue (`paging/src/memory/copies.rs`). The watch that reports a stuck disk also gives the checkpoint up.

**Cost.** The queue may hold 16 MiB more, and one extent for each waiting thread.

**Test.** `tests/bugs/cases/crawling-disk-loses-a-healthy-node`.
