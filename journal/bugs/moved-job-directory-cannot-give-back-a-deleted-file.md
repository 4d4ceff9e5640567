# `moved-job-directory-cannot-give-back-a-deleted-file`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** After its checkpoint a job deletes an older file, and its launcher is killed. The operator moves the job's directory to another disk, as after a halt for a full one. `resume --trust-copy` should go on. It halts each time with "Invalid cross-device link", and no remedy. The file stays missing, and its only copy is in the directory of a job that cannot go on, which `remove` would delete.

**Cause.** The file was kept as a hard link, kept-*.link. `place_file` (crates/rollback/src/restore/names.rs:82) can only link it back. Confirmed by the fix.

**Fix.** A kept link on another file system is copied back.

**Cost.** None.

**Test.** `tests/bugs/cases/moved-job-directory-cannot-give-back-a-deleted-file`.
