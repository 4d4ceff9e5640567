# `taking-a-job-back-deletes-its-terminal-output`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** A job runs over ssh, with its default directory, and prints its results on a terminal. The launching machine loses power, and a node takes over. The program prints result-2, which a checkpoint confirms and which goes to standby.log. The user comes back, and gives the same command. That says "going on from checkpoint 2", prints result-3, exits with 0, and deletes the job's directory with standby.log in it. It never names that log or the takeover. result-2 was on neither terminal, and is now nowhere.

**Cause.** crates/launcher/src/deputy.rs:104 and :185 make the log the reader of the output, so those bytes count as delivered. crates/tessellate/src/venue.rs:117 (`discard`) keeps a directory for what was set aside, but not for that log. Read, and confirmed by the outcome.

**Fix.** The launcher that takes the job back names the log, and prints on its terminal what was meant for one. A default directory's log is moved beside it before the directory is deleted.

**Cost.** The user has to delete that log.

**Test.** `tests/bugs/cases/taking-a-job-back-deletes-its-terminal-output`.
