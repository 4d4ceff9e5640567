# `jobs-forgets-a-job-whose-disk-was-away`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** A job is stopped. `tessellate jobs` is run once while its file system is not mounted, as on a login node without /scratch. With the file system back, `jobs` should list it. It says for ever that "there is no running or stopped job". So `resume BATCH-ID` and `--remove-older-than` miss it too.

**Cause.** crates/launcher/src/client.rs:58 retires the entry of any job whose directory it cannot see. Only a launcher writes it again, and a stopped job has none. Read, and the outcome fits.

**Fix.** An entry is retired only if the directory above the job's is there and not empty, or 90 days after the job last ran.

**Test.** `tests/bugs/cases/jobs-forgets-a-job-whose-disk-was-away`.

**Cost.** The entry of a job whose whole project was deleted stays for that long, unlisted.
