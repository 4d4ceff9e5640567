# `standby-forgets-stop-on`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** A job has `--stop-on none`, since its program prints a summary at SIGTERM. A node takes it over. SIGTERM to the new launcher stops the job, and the program never sees it.

**Cause.** crates/launcher/src/deputy.rs:103 leaves that option out. Read, and confirmed by standby.log.

**Fix.** The brief passes the option on.

**Cost.** None.

**Test.** `tests/bugs/cases/standby-forgets-stop-on`.
