# `backup-of-the-last-job-passes-for-this-one`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** A nightly pipeline uses one --job-dir. Monday's job finishes, and a backup is made. Tuesday's job is stopped half way, with a confirmed checkpoint. The directory is lost, and comes back from the backup. Its seal shows a copy, and the state directory names Tuesday's unfinished job at that path. Both commands should halt. `resume` exits 0 over half an output. The same command starts afresh without a word, appends the first half again, and exits 0.

**Cause.** A record that says "finished" is believed with no look at the seal or a witness: crates/launcher/src/resume.rs:123, and `make_way` in crates/launcher/src/earlier.rs:83. Witnesses are looked up by the id in the old record, never by the directory, which `Entry::job_dir` has. Read.

**Fix.** `run` and `resume` refuse a directory that is a copy, if the state directory has another unfinished job at that path. `jobs` no longer retires that entry. Without the test of the seal, a job at the same node-local path on another machine would be refused too. So a snapshot of the whole file system, which keeps the seal, still passes.

**Test.** `tests/bugs/cases/backup-of-the-last-job-passes-for-this-one`.

**Cost.** A new refusal, which `remove` lifts.
