# `join-halts-a-job-whose-folder-was-moved`

**Found by** a model that wrote none of the code, testing leads in the core.

**Showed.** The job has finished batch/result, and its owner moves that folder away. The job would end well. But `tessellate join` halts it. First the new node is blamed: "trying without HOST: ... batch is missing". The command itself says only that no job is running.

**Cause.** The join's checkpoint cannot be restored, as in checkpoint-after-a-folder-is-archived-cannot-be-restored (crates/rollback/src/tracker/cut.rs:210). And crates/launcher/src/driver.rs:268 turns newcomers away for any error of the start, even one of the launcher's own files. Confirmed by the messages.

**Fix.** Each cut looks at every name, and drops those that have gone, so the join's checkpoint can be restored.

**Cost.** None.

**Test.** `tests/bugs/cases/join-halts-a-job-whose-folder-was-moved`.
