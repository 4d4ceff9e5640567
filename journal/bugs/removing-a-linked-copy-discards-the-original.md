# `removing-a-linked-copy-discards-the-original`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A job on standing nodes is stopped. Its directory is copied with `cp -al`, as backups are. The copy is removed from a login with another state directory. That deletes both copies of the checkpoint on the nodes, with no warning. The original's `resume` says that "the job has already finished".

**Cause.** The seal is an inode number (crates/store/src/seal.rs:33), which a hard link shares. So `is_copy` (crates/launcher/src/remove.rs:67) has only the state directory to go by. Read, and the control confirms it.

**Fix.** The seal names its directory too, by time of birth, or by inode number where there is none. Birth comes first because an overlay gives a directory a new number after a remount. Counting links was rejected: it would condemn the original too.

**Test.** `tests/bugs/cases/removing-a-linked-copy-discards-the-original`.

**Cost.** None. A seal that an earlier release wrote is judged as before, until the job next runs.
