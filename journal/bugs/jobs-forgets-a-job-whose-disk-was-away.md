# `jobs-forgets-a-job-whose-disk-was-away`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** A job is stopped. `tessellate jobs` is run once while its file system is not mounted, as on a login node without /scratch. With the file system back, `jobs` should list it. It says for ever that "there is no running or stopped job". So `resume BATCH-ID` and `--remove-older-than` miss it too.

**Cause.** crates/launcher/src/client.rs:58 retires the entry of any job whose directory it cannot see. Only a launcher writes it again, and a stopped job has none. Read, and the outcome fits.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/jobs-forgets-a-job-whose-disk-was-away`.
