# `failed-rename-brings-back-anothers-file`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** The job offers an order to a mailbox with RENAME_NOREPLACE, as mv -n does. That fails, as another's order is there. The consumer serves that and removes it. A worker is killed. The other's order comes back, though the job never changed it, and is served twice. Status 0, and no warning.

**Cause.** crates/rollback/src/tracker/renaming.rs:279 (has_failed) takes back only a new name. The records and the kept link of the target stay. Read; the outcome fits it.

**Fix.** A call that fails takes back every name that it first brought into the log.

**Test.** `tests/bugs/cases/failed-rename-brings-back-anothers-file`.
