# `takeover-strips-extended-attributes`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The job appends to an older file that has the attribute `user.origin`. Its launcher is paused, and `resume` takes over. The job ends with 0, and the attribute is gone. No warning names it.

**Cause.** crates/hostfs/src/attributes.rs:57 keeps only access lists, and crates/rollback/src/restore/content.rs:310 gives the file a new inode. Read; the control keeps its inode and its attribute.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/takeover-strips-extended-attributes`.
