# A restore hid an edit to an input that the job had linked

**Showed.** The restore set the edited file's time back and then compared it, so the job went on with half of each version.

**Cause.** Saved attributes were applied, before the check, to every file that the job had touched and not written.

**Fix.** The undo log says when the job sets a file's times. Only those files, and those that come back from a copy, get their times before the check.

**Test.** `tests/bugs/cases/restore-hides-change-to-staged-input`.

**Cost.** The undo log has one more kind of record, so each call that sets a file's times waits for the log.
