# `checkpoint-fails-behind-a-busy-server`

**Found by** a run on 32 machines, or a review.

**Showed.** Two stores are on one FUSE server, which takes requests in turn and never stands still. Others keep it busy for 40 s. A checkpoint should wait for that, as it does on a block device (checkpoint-fails-behind-a-busy-disk). It fails with "did not answer in time". With nobody else writing, a first checkpoint of a few MiB to that server of 1 MB/s failed so too, in the one try.

**Cause.** A silent store gets a reprieve only if its count of writes moves *and* one of its threads is in state D (crates/store/src/disk/pulse.rs:74). A server has no figures in /sys/dev/block (line 30), so only the store's own writes count. And a thread that waits for FUSE is in state S, as the log of this case shows, and one that waits for Lustre in I (line 40). So there even the store's own progress brings no reprieve. Read, and the control agrees.

**Fix.** A store notes which of its threads are at work on files. Each answer of a server wakes such a thread, whatever state it sleeps in, and the kernel counts its sleeps. If that count moves between two looks at the same piece of work, the store is getting on (`crates/store/src/disk/steps.rs`).

**Not chosen.** Counting completed operations: caches still complete those for a disk that is stuck, and one `open` can be several slow requests.

**Cost.** One `readlink` for each request. A client that wakes its waiting threads by a timer or to try again, as NFS may with its server dead, is given up after 100 s and not 10. NFS and Lustre were not tried.

**Test.** `tests/bugs/cases/checkpoint-fails-behind-a-busy-server`.
