# `rollback-blanks-a-rewritten-standard-error`

**Found by** the model that wrote the guard's rehearsal, from a line of the known issues.

**Showed.** As resume-blanks-another-runs-standard-error, but the other run empties the very same file.

**Cause.** crates/streams/src/errors.rs trusted the file's birth, and the hash of one stretch.

**Fix.** A file that has lost the job's last bytes from before the cut has been rewritten, and is left alone. If the job had written nothing by then, or the other run wrote those bytes too, nothing shows it.

**Cost.** None.

**Test.** `tests/bugs/cases/rollback-blanks-a-rewritten-standard-error`.
