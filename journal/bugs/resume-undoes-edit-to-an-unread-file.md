# A resume undid an edit to a file that the job never touched

**Showed.** A file that a stopped job had been given with `9<>` was edited. Going on put its old content back.

**Cause and fix.** Those of [the small locked input](resume-undoes-edit-to-a-small-locked-input.md).

**Test.** `tests/bugs/cases/resume-undoes-edit-to-an-unread-file`.
