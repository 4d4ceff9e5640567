# `script-that-copies-its-template-again-is-refused`

**Found by** a model that tested clients and repeated commands, and wrote none of that code.

**Showed.** REGRESSION. The script is `cp template work; tessellate run -- tool`, and the tool edits `work` in place. After a stop the script runs again. At 10ef0cda it went on and gave the native answer. Now it is refused each time: "another process has changed it". The first remedy that the message names, `resume --keep-new-files`, goes on with the bare template, without the job's earlier edits. So it is for `cp t.db work.db` and SQLite.

**Cause.** rollback/src/restore/others.rs `judge_unwritten` (the last `ensure`) and `judge_written` take the script's copy for another's commit. Only read.

**Fix.** A checkpoint has the checksum of each older file as it was before the job's first write. If the same command finds those bytes, and nobody has the file locked or mapped, it goes back: a new run would make the same of it.

**Cost.** A field in format 4.

**Test.** `tests/bugs/cases/script-that-copies-its-template-again-is-refused`.
