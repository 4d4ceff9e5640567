# `directory-stays-on-the-first-of-many-nodes`

**Found by** a review.

**Showed.** A job has more nodes than --connections, which is 256 by default. Its threads are spread, but the whole directory stays on node 0, so every miss of every node goes there, until a recovery. With one connection more, each node has its share.

**Cause.** A job starts with the directory on node 0. `place_directory` guards *taking* it, which needs a connection to every node, but that guard skipped handing it out too.

**Fix.** The guard applies only to taking the directory back.

**Cost.** With more nodes than `--connections`, threads that are gathered again find the directory spread, as they already did after a recovery.

**Test.** `tests/bugs/cases/directory-stays-on-the-first-of-many-nodes`.
