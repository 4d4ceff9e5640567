# `write-between-proof-and-cut-is-lost`

**Found by** a check of a record against the promises.

**Showed.** On a local disk, the job adds to a file of its own after its checkpoint, and a worker is killed. The rollback proves that the end is the job's, and strace delays its `ftruncate`. Another process appends a line meanwhile. The line is cut off with no copy or warning, and the status is 0. The known issues admit that only on a file server.

**Cause.** A file that the job had opened without `O_APPEND` was proved, and then cut with nothing to keep others out.

**Fix.** The lease is taken before the proof, and held until the file is back. That alone did not keep the line: it then landed at the new end, and the job wrote over it.
So what lies in the way of the job's second writing is set aside. See [the decision](../failures/proofs-that-go-stale.md).

**Cost.** Whoever opens the file waits until it is back. With `O_NONBLOCK` that fails.

**Test.** `tests/bugs/cases/write-between-proof-and-cut-is-lost`.
