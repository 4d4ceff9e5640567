# `stop-under-make-loses-all-work`

**Found by** a model that tested workflow engines and repeated commands, and wrote none of that code.

**Showed.** make gets SIGTERM, passes it on, and deletes the target. The stop takes no checkpoint, and the job starts afresh. Under ninja it started afresh too. docs/files-and-failures.md admits the rule, but the promises do not.

**Cause.** crates/launcher/src/board.rs:204. Its message confirms it.

**Fix.** The stop's checkpoint saves an output that the job still has open through that descriptor, under the name that others have deleted since the signal (`deleted_outputs`). So it does one that the job has closed, if an argument ends in its name: the launcher keeps a descriptor for up to 32 of those (`tracker/targets.rs`), and so their room until the next cut. A stop still takes no checkpoint if a deleted output is neither, and is in no checkpoint; or if it lost its directory too, or is on NFS, or if a child has run since the last.

**Test.** `tests/bugs/cases/stop-under-make-loses-all-work`.
