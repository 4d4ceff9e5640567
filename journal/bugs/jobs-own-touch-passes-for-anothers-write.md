# `jobs-own-touch-passes-for-anothers-write`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** At its checkpoint the job has an output, and a short temporary file. Then it removes the latter, and sets the output's time, as `touch` or shutil.copystat does. A worker is killed. No other process touches any file, so the job should go on, and did before 8f31c0c5. It halts: "another process has changed out". The earlier build halts so only after a real lock on a directory or an empty file.

**Cause.** crates/rollback/src/restore/others.rs:242 (`is_restamped` in `judge_unwritten`) ignores `retimed`, which `judge` heeds. So the file counts as others', and turns.rs:228 halts. Read; the control fits it.

**Fix.** A file whose time the job has set is compared by its content.

**Test.** `tests/bugs/cases/jobs-own-touch-passes-for-anothers-write`.
