# `rollback-cuts-a-published-file-under-its-reader`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job has written half of a draft at its checkpoint. It finishes it, and publishes it by a rename. A shipper opens it. A worker is killed. The file is cut in its own inode, so the shipper reads half and then a proper end. Natively no failure can show half of a file that is published so. No warning.

**Cause.** crates/rollback/src/restore/content.rs:271 restores in place whoever reads the file. mod.rs:174 also cuts it before line 175 moves its name back, so even a later open can get half. Read; the outcome fits it.

**Fix.** A file that the job has renamed loses that name before it is cut, and gets a new inode if another process of this machine has it open.

**Test.** `tests/bugs/cases/rollback-cuts-a-published-file-under-its-reader`.
