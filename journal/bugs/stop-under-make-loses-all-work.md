# `stop-under-make-loses-all-work`

**Found by** a model that tested workflow engines and repeated commands, and wrote none of that code.

**Showed.** make gets SIGTERM, passes it on, and deletes the target. The stop takes no checkpoint, and the job starts afresh. Under ninja it started afresh too. docs/files-and-failures.md admits the rule, but the promises do not.

**Cause.** crates/launcher/src/board.rs:204. Its message confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/stop-under-make-loses-all-work`.
