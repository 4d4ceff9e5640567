# lost-log-takes-older-link-for-new

**Showed.** Without the undo log, `resume` listed the user's own second name for a file of the job's as if the job had made it.

**Cause.** Any name of an inode that the checkpoint holds was taken for new.

**Fix.** It is new only if that is known: the checkpoint has all the names that the inode had, or [its directory shows it](lost-log-takes-link-to-input-for-older.md).

**Test.** `tests/bugs/cases/lost-log-takes-older-link-for-new`.

**Cost.** A checkpoint lists up to 1,024 names of the working directory, where it listed 256.
