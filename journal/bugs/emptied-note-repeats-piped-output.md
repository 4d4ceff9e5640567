# `emptied-note-repeats-piped-output`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** A job that prints down a pipe is stopped, resumed and stopped again. The second launcher's note of its progress is then cut to nothing, as by fsck or by a restore to a full disk. `resume` should give the rest or halt. It gives all that the second launcher released again, and exits 0.

**Cause.** `read_last` (crates/streams/src/progress.rs:109) passes over a note that is empty or missing, and believes the launcher's before it. That is raised only to `spool.first()` (:86), which is 0 when there is an archive, though the checkpoint's `saved.start` shows that more went out. Read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/emptied-note-repeats-piped-output`.
