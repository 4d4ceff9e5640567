# `takeover-strips-extended-attributes`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The job appends to an older file that has the attribute `user.origin`. Its launcher is paused, and `resume` takes over. The job ends with 0, and the attribute is gone. No warning names it.

**Cause.** crates/hostfs/src/attributes.rs:57 keeps only access lists, and crates/rollback/src/restore/content.rs:310 gives the file a new inode. Read; the control keeps its inode and its attribute.

**Fix.** A file's `user.*` attributes, capabilities and SELinux label are saved with its ACL. A new inode gets those that the old one has, or else the checkpoint's. A warning names a file that cannot.

**Cost.** None.

**Test.** `tests/bugs/cases/takeover-strips-extended-attributes`.
