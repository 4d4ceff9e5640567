# `awaited-file-is-left-when-its-directory-is-made-again`

**Found by** a model that tested the new work, and wrote none of it. No release had it.

**Showed.** After a recovery the job removed a directory and made it again. The file that waited there for its reader stayed for good, one level up, and the reader got a part.

**Cause.** `rmdir` moves what is set aside upwards, and its old place was all that we knew.

**Fix.** It waits in the job's directory if it can, and is otherwise looked for in the directories above.

**Test.** `tests/bugs/cases/awaited-file-is-left-when-its-directory-is-made-again`.
