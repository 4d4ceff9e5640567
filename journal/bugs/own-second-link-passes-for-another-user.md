# `own-second-link-passes-for-another-user`

**Found by** a test of files and streams.

**Showed.** A program has a scratch file open by two hard links, and has deleted both. It is stopped. The same command halts with "another user's process had it open", though no other process ever had. Only `resume --keep-new-files` is offered, so a requeue ends there.

**Cause.** rollback/src/file/feeders.rs:65. `has_hidden_user` counts the launcher's descriptors by the file's NAME. Each name has one, so nothing explains why the lease is refused. Read, and confirmed by the control.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/own-second-link-passes-for-another-user`.
