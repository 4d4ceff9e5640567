# A job in etcd was refused after one failed resume

**Showed.** Every later resume said, falsely, that the undo log was out of date.

**Cause.** The user's state file was told the record's revision before the undo directory had been stamped with it.

**Fix.** The state file is told only a revision that has been stamped.

**Test.** `tests/bugs/cases/etcd-job-refused-after-a-failed-resume`.
