# `rollback-turns-back-a-directorys-time`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job made a directory before its checkpoint. Another process then puts a file in it. A worker is killed. The file stays, but the directory gets its old time, so make, or a reader that polls that time, never sees the file.

**Cause.** crates/rollback/src/restore/others.rs (follow_directories) keeps others' changes to access only. restored.rs (finish) applies the saved time. Read; the outcome fits it.

**Fix.** A directory keeps its time if others have changed names in it.

**Test.** `tests/bugs/cases/rollback-turns-back-a-directorys-time`.
