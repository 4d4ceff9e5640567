# `restored-project-loses-others-rows`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** A job appends to a shared results file, before and after its checkpoint, and its launcher is killed. Another process appends a row. The file then gets a new inode with the same bytes, as when its disk is restored or migrated. `resume` should set that row aside. It is destroyed in silence, with status 0.

**Cause.** `complete` (crates/rollback/src/restore/content.rs:252) takes a logged file whose inode is not found for another's (`is_anothers`), and for that very reason spares none of it. Read, and the control confirms it. rollback-destroys-anothers-new-file-at-a-freed-name is akin, but here the job freed no name.

**Fix.** Whatever has one of the job's names is set aside, unless its inode or its content shows it to be the job's.

**Cost.** None.

**Test.** `tests/bugs/cases/restored-project-loses-others-rows`.
