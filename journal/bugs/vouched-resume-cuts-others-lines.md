# `vouched-resume-cuts-others-lines`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** A job writes a table, closes it and is stopped. Another step appends a row. The operator moves the job's directory, and goes on with --trust-copy, as told. The row should stay or be set aside. It is cut off, with no copy and no warning, and the status is 0. The same happens with --keep-new-files though the log is whole, and after --from-copies. It also happens with NO option, when the job's directory holds the stores and shares a file system with the state directory (a home), and the table is on another (a scratch disk).

**Cause.** `may_end_in_others_bytes` (crates/rollback/src/restore/patch.rs:82) keeps a grown file's end only if `knows_every_write` (:90) shows that it is not the job's. In doubt it is destroyed, where doubt should keep it. Read, and each of the ways to make that false shows it.

**Fix.** What a file loses is set aside whenever it does not look as the job left it, however far the log is trusted.

**Cost.** None.

**Test.** `tests/bugs/cases/vouched-resume-cuts-others-lines`.
