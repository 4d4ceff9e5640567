# `snapshot-of-the-last-job-passes-for-this-one`

**Found by** a model that read the code while it mended related bugs.

**Showed.** A job finishes, and a snapshot is taken of its directory's file system. The next job there is stopped half way, and the file system goes back. `resume` gives the first job's status 0 over half an output. The same command starts afresh, and appends the first half again.

**Cause.** An unfinished job in the state directory counted against a directory only if that one's seal was broken, and a snapshot keeps the seal. `jobs` also forgot such a job.

**Fix.** It counts too if the directory's last status is older than the note of that job (`has_gone_back`). A directory that the user deleted and used again has a newer status, or none.

**Test.** `tests/bugs/cases/snapshot-of-the-last-job-passes-for-this-one`.

**Cost.** A directory that is moved to the place of a later, unfinished job is refused in the same way. `resume --trust-copy` goes on with an unfinished job in it.
