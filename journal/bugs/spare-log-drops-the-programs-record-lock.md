# `spare-log-drops-the-programs-record-lock`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The job locks an older file with `lockf`, gives it a new name with `link`, and removes the old one. It never closes it. Nothing fails. Another process can then take the lock, so both work on the task. Status 0, and no warning.

**Cause.** crates/rollback/src/tracker/renaming.rs:115 asks for a spare of the undo directory's hard link, and crates/rollback/src/log/spare.rs:120 opens, copies and closes that. It is the locked inode, and any close drops the launcher's record locks on it. Read; with no checkpoint there is no spare, and the lock stays.

**Fix.** The spare copies on a thread with its own table of descriptors, whose closes release no lock of the launcher's.

**Cost.** None.

**Test.** `tests/bugs/cases/spare-log-drops-the-programs-record-lock`.
