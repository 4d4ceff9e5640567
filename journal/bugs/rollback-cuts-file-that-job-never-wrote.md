# A rollback cut a file that the job never wrote

**Showed.** Other steps' lines in a script's log were lost when a worker was killed.

**Cause.** Every descriptor of a writable file counted as written from the start, and was filled again at every restore.

**Fix.** A given file is logged and copied only when the job first writes it, like any other. If the log does not have it, a rollback leaves its content and its offset alone. A new launcher does so if the file still begins with what the checkpoint has.

**Test.** `tests/bugs/cases/rollback-cuts-file-that-job-never-wrote`, and `what_others_write_to_a_given_file_stays` in `crates/origin`.
