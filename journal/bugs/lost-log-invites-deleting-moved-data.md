# Without the undo log, `resume` invited deleting data that had only been moved

**Showed.** It listed a renamed directory, and said to remove what the job had made. The fault campaign's operator did, and the program failed.

**Cause.** The list went by the time of last change alone, and did not look into what it listed.

**Fix.** It looks into those directories, marks what was born before the checkpoint as `(older)`, and gives the old name as `(was NAME)` if the checkpoint
knows it. The campaign's operator moves those back.

**Test.** `tests/bugs/cases/lost-log-invites-deleting-moved-data`.

**Cost.** Each checkpoint of a job with a directory lists up to 256 names of the working directory, and its format has one more field.
