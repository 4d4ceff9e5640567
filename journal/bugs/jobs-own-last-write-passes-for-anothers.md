# `jobs-own-last-write-passes-for-anothers`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The job keeps writing in place to a database that it has locked. Since its checkpoint it has made and removed one temporary file. Its launcher is killed in the midst of a write. No other process touches any file, so `resume` should go on, and did before 8f31c0c5. It halts: "to go back would undo what another process has written to db". First seen with Python's sqlite3, and a kill at a random time.

**Cause.** A write that is under way leaves Imprint::Unknown. crates/rollback/src/restore/others.rs:357 (`is_in_doubt`) then gives IsSpared, which notes OthersWrote before `check_turns`. turns.rs:245 takes that doubt for a fact. Read; the control fits it.

**Fix.** A write that was under way now only causes bytes to be set aside, and is no evidence of others.

**Test.** `tests/bugs/cases/jobs-own-last-write-passes-for-anothers`.
