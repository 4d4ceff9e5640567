# `closed-output-never-ends-for-its-reader`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** In `program | sort`, the program closes its output and waits for the sorted result. Checkpoints release its bytes, but `sort` never sees their end. Both wait for ever, with no warning.

**Cause.** crates/streams/src/held.rs:46 and :297. The launcher keeps the real pipe open until it exits, and does nothing when the program's end of the held one closes. Read; the outcome fits it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/closed-output-never-ends-for-its-reader`.
