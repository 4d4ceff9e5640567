# `standby-writes-to-the-former-output`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** A job with `>out1` is stopped. The same command is given with `>out2`, as when the name has the date or the job's number. It goes on, and out2 gets the output so far. Before the next checkpoint its machine loses power. A node takes over, and finishes. `status` says 0, and out2 has only the first half. The rest went to out1, which the job had left. Only standby.log says so.

**Cause.** The deputy opens out2, rightly (crates/launcher/src/deputy.rs:185), but runs with `--standby`. So `set_logs_apart` (crates/rollback/src/given/originals.rs:123) takes any file but the first launcher's for a standby's log, and the checkpoint's name is used. Read, and confirmed by standby.log.

**Fix.** The brief names the files that the launcher was given to write. A deputy's restore puts those names in place of the checkpoint's (`restore/reading/stand_in.rs`).

**Cost.** None.

**Test.** `tests/bugs/cases/standby-writes-to-the-former-output`.
