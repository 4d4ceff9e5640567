# `job-directory-overwrites-the-users-status-file`

**Found by** a model that tested the operator's tools and wrote none of them.

**Showed.** --job-dir names a folder of results that has the user's own status.json. The job should be refused, or leave it alone. `run` replaces it without a word, and `remove` deletes it. The same goes for `seal` and `live.json`, and `remove` deletes any `standby.log`.

**Cause.** launcher/src/control.rs:59 renames its note over whatever has the name, and JobDir::clear goes by names alone. Only read.

**Fix.** A directory that shows no sign of a job is refused if it has a name that a launcher would replace. `standby.log` is only appended to, and a user's own standby may be given it before the job starts, so it is not among them.

**Cost.** Such a job needs another `--job-dir`.

**Test.** `tests/bugs/cases/job-directory-overwrites-the-users-status-file`.
