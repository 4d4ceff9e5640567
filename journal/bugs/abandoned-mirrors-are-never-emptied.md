# Abandoned mirrors were never emptied

**Showed.** A job went on with `--store` or `--job-dir-is-replicated`. At its end, and after `remove`, its mirrors still held its memory, and were called out of reach.

**Cause.** Daemons were started only for hosts that the job had left, and only for the kind of store that it last used.

**Fix.** They are started for every store that the record names and nobody serves.

**Test.** `tests/bugs/cases/abandoned-mirrors-are-never-emptied`.
