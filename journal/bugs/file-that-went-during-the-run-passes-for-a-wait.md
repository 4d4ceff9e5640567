# `file-that-went-during-the-run-passes-for-a-wait`

**Found by** a review of the rule's prototype.

**Showed.** A program tests for a file before each part, and the user removes that half way. The same command gave an answer that was half with the file, and half without.

**Cause.** A name that went was taken to have been waited for, and only its absence was kept.

**Fix.** A name that the job has found both there and lacking always differs, unless the job itself has changed it, or the user has declared it.

**Test.** `tests/bugs/cases/file-that-went-during-the-run-passes-for-a-wait`.
