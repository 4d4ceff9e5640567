# `resume-parts-a-deleted-file-from-its-writer`

**Found by** the model that fixed `drain-parts-a-deleted-file-from-its-writer`.

**Showed.** After a recovery or a resume, a job missed what another process had written to a deleted file, and gave 0.

**Cause.** The file came back as a copy.

**Fix.** That of `drain-parts-a-deleted-file-from-its-writer`.

**Test.** `tests/bugs/cases/resume-parts-a-deleted-file-from-its-writer`.
