# `declared-file-is-still-held-to-its-bytes`

**Found by** a review of the rule's prototype.

**Showed.** A word in `TESSELLATE_IGNORE` that was also the name of a directory above the working one excused every name there.

**Cause.** A word was matched against each directory of a path.

**Fix.** Only a whole path can name those. The case also holds a declared file to the bytes that the job has read.

**Test.** `tests/bugs/cases/declared-file-is-still-held-to-its-bytes`.
