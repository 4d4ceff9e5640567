# `overlay-forgets-a-childs-file`

**Found by** the model that fixed [`overlay-hides-a-failed-write`](overlay-hides-a-failed-write.md), whose watch on a child's file had no test.

**Showed.** Nothing kept a child's file in the kernel's cache, and an inode that leaves it forgets a failed write.

**Fix.** That watch. The case empties the cache of names by a remount, and looks for the watch. It cannot evict the disk's own inode, which takes `vm.drop_caches` or a shortage of memory.

**Test.** `tests/bugs/cases/overlay-forgets-a-childs-file`.
