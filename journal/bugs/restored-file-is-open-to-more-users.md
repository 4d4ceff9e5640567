# A restored file was open to more users

**Showed.** After a recovery, files had lost their group and ACL but kept their mode, and a stranger's set-user-ID file had become the
user's.

**Cause.** Each got a new inode. One `chown` set user and group, its failure was ignored, and no ACL was saved.

**Fix.** Files go back in their own inodes where that is safe. A new one gets its group and its ACLs, and loses any that it inherited. Where
that fails, the mode is cut down so that nobody gains, with a warning (`undo/attributes.rs`).

**Test.** `tests/bugs/cases/restored-file-is-open-to-more-users`, and `a_new_inode_is_open_to_nobody_new` in the origin's tests.

**Cost.** One more system call for each look at a file. The formats changed.
