# `record-fills-a-shared-etcd`

**Found by** the model that fixed `record-fills-etcd-in-the-end`.

**Showed.** An etcd that has others' keys, and never compacts, is in the end filled by the record's versions.

**Cause.** Each commit must write, and only a compaction frees room.

**Open.** No fix is known. A compaction destroys the history of every key, which only etcd's owner may decide.

**Test.** `tests/bugs/cases/record-fills-a-shared-etcd`.
