# `record-fills-etcd-in-the-end`

**Showed.** An etcd that never compacts keeps every version of the record, and at its quota refuses all writes. From then on no checkpoint commits. By extrapolation, its default of 2 GiB lasts for a week or more of one job. Here the quota is 64 KiB, and checkpoints follow each other at once.

**Cause.** each commit must change the record, and etcd forgets a value only by a compaction, which takes the history of all of its keys. Deleting a key only adds to that.

**Tried.** the bulk is written only once (`record-fills-etcd`). A lease could replace the rewriting between commits, but that only puts the day off. We will not compact a database that others may watch, so no fix is left on our side.

**Open.** A fix is left to try.

**Test.** `tests/bugs/cases/record-fills-etcd-in-the-end`.
