# `late-write-to-a-file-that-goes-back-is-lost`

**Found by** a review of every place where a rollback cuts or removes.

**Showed.** Another process appends a line just before a file is cut while a reader has it open, just before a new file is removed, or just after the rollback. The line is nowhere, and the status is 0.

**Cause.** Each followed a proof with nothing to keep it true. In the last, the line landed where the job was about to write again.

**Fix.** See [the decision](../failures/proofs-that-go-stale.md).

**Cost.** A reader that follows the file can meet up to two blocks of empty lines during the rollback, as it could in a file given by `>`. Each file that is removed is probed twice by a lease.

**Test.** `tests/bugs/cases/late-write-to-a-file-that-goes-back-is-lost`.
