# `jobs-own-replacement-passes-for-a-changed-input`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The job renames a link of its own over an older file, and writes a draft. It has a checkpoint and a recovery. Then it renames the draft over the link, and its launcher is killed. Nobody else has touched a file, so the same command should go on. It halts: "result has changed since the job read it". The earlier build does the same.

**Cause.** Not traced. The replaced file seems to stay among the inputs (crates/rollback/src/restore/mod.rs:242, `check_inputs`).

**Fix.** A file that the job has moved to a name is compared with its own content at the cut, and not only with what had that name. The cause was in `is_as_left`.

**Test.** `tests/bugs/cases/jobs-own-replacement-passes-for-a-changed-input`.
