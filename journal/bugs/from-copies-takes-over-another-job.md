# `--from-copies` took over another job

**Showed.** It was run for a job of which the nodes had nothing. It fenced another job that was running there, rolled its files back, and ran it in the new directory.

**Cause.** Without `--job` it took the only job that it found, and mirrors hold all of a user's jobs.

**Fix.** A job that only the mirrors hold, and that still has its record, must be named with `--job`.

**Test.** `tests/bugs/cases/from-copies-takes-over-another-job`.
