# `damaged-copy-of-a-log-is-given-again`

**Found by** a model that read the fixes to pipelines.

**Showed.** A byte changes in the kept copy of a scheduler's log. The next submission's log gets the wrong byte, with status 0.

**Cause.** The copy had no hash, and a damaged head was taken for none.

**Fix.** The head has a hash of the copy, as of the last whole release. A copy that differs is dropped, and with a damaged head the log itself must show the earlier output. Otherwise the command is refused.

**Cost.** The transcript's `Mark` has a new field.

**Test.** `tests/bugs/cases/damaged-copy-of-a-log-is-given-again`.
