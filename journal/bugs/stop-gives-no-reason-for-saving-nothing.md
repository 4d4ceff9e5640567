# `stop-gives-no-reason-for-saving-nothing`

**Found by** a model that tested pipelines.

**Showed.** A job with a named pipe open is stopped. Nothing is saved, and nothing says why.

**Cause.** The stop dropped the error of `check_bystanders`.

**Fix.** It is a warning.

**Test.** `tests/bugs/cases/stop-gives-no-reason-for-saving-nothing`.
