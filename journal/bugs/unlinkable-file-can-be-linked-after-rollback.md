# unlinkable-file-can-be-linked-after-rollback

**Showed.** A file from `O_TMPFILE | O_EXCL` could be given a name after a rollback.

**Cause.** Whether a nameless file could be linked was guessed from what `/proc` calls it.

**Fix.** That is noted when the job opens it, is cleared once it has had a name, and is saved with the file.

**Test.** `tests/bugs/cases/unlinkable-file-can-be-linked-after-rollback`.
