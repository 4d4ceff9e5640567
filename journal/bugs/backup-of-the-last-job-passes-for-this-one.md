# `backup-of-the-last-job-passes-for-this-one`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** A nightly pipeline uses one --job-dir. Monday's job finishes, and a backup is made. Tuesday's job is stopped half way, with a confirmed checkpoint. The directory is lost, and comes back from the backup. Its seal shows a copy, and the state directory names Tuesday's unfinished job at that path. Both commands should halt. `resume` exits 0 over half an output. The same command starts afresh without a word, appends the first half again, and exits 0.

**Cause.** A record that says "finished" is believed with no look at the seal or a witness: crates/launcher/src/resume.rs:123, and `make_way` in crates/launcher/src/earlier.rs:83. Witnesses are looked up by the id in the old record, never by the directory, which `Entry::job_dir` has. Read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/backup-of-the-last-job-passes-for-this-one`.
