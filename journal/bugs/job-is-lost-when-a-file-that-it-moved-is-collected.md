# `job-is-lost-when-a-file-that-it-moved-is-collected`

**Found by** a model that wrote none of the code, testing leads in the core.

**Showed.** The job moves an older file from inbox/ to done/, and never opens it. A checkpoint follows. Another process deletes the file, as one that collects from done/ would. A worker is killed. The job halts: "restoring done/sample: it is missing". So does `resume`. The job will never need the file, and neither line says how to go on. With one more checkpoint before the kill, the job finishes.

**Cause.** crates/rollback/src/restore/content.rs:135. A file that the job only renamed is in the image with no content, and must be there at a restore, although the log shows that the job has not touched it since the cut. Confirmed by the message.

**Fix.** A file that no checkpoint holds, and that the job has not touched since the cut, may be missing, with a warning. The same command is refused, since it would lack a result, and says that `resume` goes on.

**Cost.** None.

**Test.** `tests/bugs/cases/job-is-lost-when-a-file-that-it-moved-is-collected`.
