# `recovery-lets-go-of-a-record-lock`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** No regression; 10ef0cda halts too. The job holds a record lock throughout, and locks another byte after its checkpoint. Another process polls for the first. A worker is killed. That process gets the lock, and the job halts: "taking its lock again".

**Cause.** `drop_later_locks` in crates/origin/src/files/saved/locks.rs (2926b7c7) unlocks a stray and takes it again, which leaves a gap. Read; the control fits it.

**Fix.** The description that has the program's record locks is kept even if their ranges have changed, so no byte of the checkpoint's is ever unlocked.

**Test.** `tests/bugs/cases/recovery-lets-go-of-a-record-lock`.
