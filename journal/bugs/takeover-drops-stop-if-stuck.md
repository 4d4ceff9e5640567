# `takeover-drops-stop-if-stuck`

**Found by** a test of nightly pipelines.

**Showed.** A node takes a job over, and its program then waits for good. Nothing stops it, though the job had `--stop-if-stuck`.

**Cause.** The option was not among those in a deputy's brief.

**Fix.** It is now.

**Cost.** None.

**Test.** `tests/bugs/cases/takeover-drops-stop-if-stuck`.
