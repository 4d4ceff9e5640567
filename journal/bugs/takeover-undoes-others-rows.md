# `takeover-undoes-others-rows`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** After its checkpoint the job commits a row to an SQLite database. Another process commits one too. The launcher is paused, and resume takes over. It does not halt: the other's row leaves the database, and the status is 0. The only trace is the usual warning, which every rollback of such a file gives, that raw blocks are in the job's directory.

**Cause.** crates/rollback/src/restore/others.rs:305: others_wrote_last is false whenever an earlier launcher may be alive. That is so after a pause, and at every takeover from another machine, such as the default standby's. Read; the outcome fits it.

**Fix.** A file that does not fit its note counts as written by others unless that note has changed meanwhile. For a launcher on another machine, the log says how the job left an older file each time it released a lock on it.

**Test.** `tests/bugs/cases/takeover-undoes-others-rows`.

**Cost.** The takeover halts, as a resume does. Two more syncs of the log for each transaction on such a file.
