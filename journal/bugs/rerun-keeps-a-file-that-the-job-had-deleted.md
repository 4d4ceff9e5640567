# `rerun-keeps-a-file-that-the-job-had-deleted`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a tool deletes its old output as it starts, and appends its results later. It is stopped in between. The user runs it with another parameter, which writes that file, and then gives the first command again. The job goes on, appends to the other run's results, and ends with status 0 and no warning. Natively the file has only its own.

**Cause.** a checkpoint has only the touched names "that exist" (crates/rollback/src/saved.rs:93), so the name is not cleared. Nor is it noted as seen to be absent: `used_up` (crates/identity/src/lib.rs:194) has only files that the job had read. Read, and it fits the run.

**Fix.** A file or directory that the job has removed or moved away, and had not made, is noted as lacking. A repeated command is refused if the name is taken again, unless by the input that the job had read there.

**Test.** `tests/bugs/cases/rerun-keeps-a-file-that-the-job-had-deleted`.
