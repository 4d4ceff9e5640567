# `record-fills-etcd-in-the-end`

**Showed.** An etcd that never compacts keeps every version of the record, and at its quota refuses all writes. From then on no checkpoint commits. By extrapolation, its default of 2 GiB lasts for a week or more of one job. Here the quota is 64 KiB, and checkpoints follow each other at once.

**Cause.** each commit must change the record, and etcd forgets a value only by a compaction, which takes the history of all of its keys. Deleting a key only adds to that.

**Fix.** After every fourth version the launcher lists etcd's keys. If all are records of jobs, it compacts. A lease in place of the rewriting would only have put the day off. With any other key there, the history is not ours to take: see `record-fills-a-shared-etcd`.

**Cost.** Two more requests every few seconds. Such an etcd keeps no old versions, nor those of keys that have been deleted.

**Test.** `tests/bugs/cases/record-fills-etcd-in-the-end`.
